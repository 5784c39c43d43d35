# interrupted-export-hides-lost-ref

**Found by** a model's review of [restore-hides-lost-merge](restore-hides-lost-merge.md).

**Symptom.** `node rebuild-group` lost an exported update of a tag, and the next `repo export` failed before it wrote the refs. A repeated restore then exited with 0 and "changed in mover and kept".
So did a restore that ran during that export. The export had archived the lost version in both cases.

**Cause.** The exporter wrote `mover-export.history` before the refs, and the importer read it after them. Either order paired the lost refs with the history that followed the recovery.

**Fix.** The exporter writes the history and the epoch after the refs, and the importer reads the history before the refs. A history that is older than its refs proves nothing, so the conflict remains.

**Test.** `RolledBackExportTest.repeatedRestoreReportsALostUpdateAfterAnInterruptedExport` and `repeatedRestoreReportsALostUpdateDuringAnExport`. Both failed without the fix.

**Cost.** An interrupted update repeats its warning. If it is killed between the refs and the history, the next update after a recovery can archive the export once more.
