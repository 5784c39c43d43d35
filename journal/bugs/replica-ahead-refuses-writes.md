# After a rebuild, a replica that was ahead of the log refused writes

**Found by** the author of `node rebuild-group`, who recorded it in the runbook.

**Symptom.** The survivor had copied a replica from another member, but not the entries or the checkpoint of that version. After `node rebuild-group`, the resource was readable and refused writes.

**Cause.** The copy's record had a lower version than its files, and the entries between them were lost. Accepting writes would have made the replica skip them as a redo.

**Fix.** The leader of a rebuilt or forced group checks its replicas (`LostWriteRecovery`). If one is ahead of its record after a read index, `FastForward` takes the record to that version, as in
[the recovery of a destination](recovered-member-skips-writes.md). The skipped receipts count as evicted, and the last import as unknown.

**Test.** `InterruptedTransferRebuildTest.replicaThatIsAheadOfTheLogAcceptsWrites`, for both kinds, and `RecoveryRulesTest.currentCopyAdvancesOnlyFromItsBaseVersion`.

**Cost.** A new field of `FastForward` at feature level 3. In such a group, each process opens every replica once, in the background, when it first leads; not measured.
