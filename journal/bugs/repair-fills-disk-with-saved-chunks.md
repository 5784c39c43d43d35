# repair-fills-disk-with-saved-chunks

**Found by** an independent test by a model.

**Symptom.** One member's `hashes` and `sums` of a 600 MiB volume were zeroed. Its repair saved 507 MiB, left the disk critical,
and did not finish. Version 0.2.0 repairs it.

**Cause.** A regression of [saving unexpected chunks](volume-repair-overwrites-foreign-blocks.md). The space was checked for
one chunk at a time, and hashes that are themselves damaged made every chunk look modified.

**Fix.** A restore saves a chunk only if it also differs from the source's hash. A restore and a patch first count the chunks that are not saved yet, and write nothing unless
they fit above the reserve; up to 1 MiB may use the reserve. The same check precedes the renaming of a volume that does not open, whose restore needs the space of a second replica.
A state transfer leaves such a replica to a later repair, so the member's other resources catch up.

If the image itself is overwritten and its content does not fit, the repair waits and logs how much space it needs. Both contents cannot be stored then, and nothing
tells another program's data from damage. It continues once the space is free or the directory is moved away.

**Test.** `RepairSpaceTest`: `volumeWhoseHashesAreLostIsRepairedWithoutSpaceForACopy` and `repairWaitsUntilTheDataThatItSavesFits`. `VolumeRestoreTest`:
`copyOfModifiedDataOmitsIntactChunksWhoseHashesAreLost` and `repairSavesNothingUnlessAllUnsavedChunksFit`. The original script passes. Its variant that overwrites the image was adapted:
it requires that nothing is saved and the reserve is free, then enlarges the disk and requires the repair.

**Cost.** A repair reads the damaged groups up to three more times, and a restore fetches their hashes twice more; not measured. A waiting replica leaves its resource with two intact ones.
