# A killed export kept the history of an earlier copy

**Found by** an independent test by a model, as a regression of [interrupted-export-hides-lost-ref](interrupted-export-hides-lost-ref.md).

**Symptom.** After a move, an export was killed between its refs and its history. A `node rebuild-group` then lost an exported tag, and the next export neither warned nor archived that version. The tag remained only in `mover-export.refs-HASH`.

**Cause.** The history file still named the previous copy, whose history was intact, and an unchanged export does not rewrite it.

**Fix.** An update first writes `mover-export.pending-history`, which only the exporter reads. A new history of either copy counts as a recovery.

**Test.** `RolledBackExportTest.archivesALostUpdateWhoseExportWasInterruptedBeforeItsHistory`.

**Cost.** One more synced file in an export's first update, and in the first after a move or recovery.
