# Damaged tombstones were never repaired

**Found by** a review by a model.

**Symptom.** One wrong byte in `tombstones` went unnoticed until a lookup halted the member, or its next start was refused. It then had to be erased.

**Cause.** Nothing read the file again, and nothing repaired it.

**Fix.** The scrub reads it from the device. It rewrites each damaged entry with the record of that copy from another member; the index in memory still has the entry's hash and size.
A lookup that meets damage waits for the same repair, and halts only if that fails.

A start has no index to repair from. It renames the file to `tombstones.damaged`, and copies every tombstone from a checkpoint that is at least as new as its own and as
the state of a ready member. Lookups wait meanwhile. The log already runs: restarted members serve nothing until every voter has answered them, so a repair before the log's start would
never end after a restart of the whole group. The renamed file marks the repair as unfinished across restarts.

If the member had a replica of a copy that was created after its checkpoint and deleted since, the copied tombstone precedes the redo. The sweep then reports that directory as unexplained.

**Test.** `ModifiedReplicaTest.scrubRepairsDamagedTombstones`, `DamagedTombstonesTest`, and `CheckpointStoreTest.incompleteStoreAnswersOnlyAfterItHasTheTombstonesOfAPeer`.

**Cost.** One read of the file for each scrub. A member that repairs its tombstones applies no entry that needs one until another member has supplied them.
