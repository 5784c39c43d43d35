# export-rewinds-recovered-backup

**Found by** an independent test by a model.

**Symptom.** After `declare-lost`, `repo export` rewound the bare backup of a RECOVERED repository without a warning. That backup had the only copy of a later push, which a `git gc` then removed.

**Cause.** A recovered repository keeps its id, so the exporter took its older refs for a force push.

**Fix.** Before an update, the exporter copies a bare export to the archive, with a warning, if the repository lacks an object that the export's refs name.
A repository never drops one, so this covers every cause of a rollback. A lost write of refs alone, such as a lightweight tag, leaves no such trace. The exporter therefore
also keeps the version if the API's new `recoveryEpoch` is above the epoch of the last update. Refusing the update would have left later pushes without a backup.

Bundles keep every version, so they only get the warning. `volume export` never replaces a file.

**Test.** `RecoveredExportTest`.

**Cost.** One API field, the file `mover-export.epoch` in the export of a moved repository, and up to two more requests for each changed repository (not measured).
The first change after a recovery copies the export even if nothing was lost. A rebuilt directory reports its epoch as a recovery's, which at first caused needless copies (`RenameAcceptanceTest`).
The gateway now asks that epoch's copy, so they remain only if it is gone.
A forced recovery of a group starts no epoch: see [export-drops-lost-refs](export-drops-lost-refs.md).
