# A rebuild during a state transfer left a volume unreadable, and the group at one voter

**Found by** an independent test by a model.

**Symptom.** Two members were lost while the third copied a volume in a state transfer. After `node rebuild-group`, the volume was unreadable, and the erased members never became voters.

**Cause.** A restore overwrites a volume's replica in place, so the survivor held a mixture of two versions. A promotion waited for every current copy, including that one.

**Fix.** The restore of an undamaged current copy first saves each chunk that it replaces (`UndoLog`). If no peer can finish the restore, and the member's log continues
from the previous version, the repair rolls back to that version and checks its digest. A promotion that removes no voter ignores the copies that every voter lacks.
A repository had no valid version while its refs were replaced, so a crash of the survivor in that step had the same result. The restore now moves the previous state file and refs aside
(`MetadataUndo`) and deletes the previous packs last; opening the replica moves them back.

**Rejected.** Serving the mixture gives the client a file system that never existed. Restoring into a second directory costs the volume's size instead of the difference.

**Not fixed.** The undo log is discarded once it exceeds the free space: without room for both versions, keeping the older one would stop the member from ever catching up.

**Failed attempt.** The restore failed instead of discarding the log. In `UndoLogTest.restoreCompletesWithAndWithoutSpaceForTheLog` it then did not complete.
The member would stay behind for as long as its disk is full, so the loss of one other member would leave a single current replica. A restore through intermediate versions would need the log entries whose truncation caused the state transfer.

**Test.** `InterruptedTransferRebuildTest.volumeThatWasBeingCopiedKeepsItsPreviousVersion`, `repositoryWhoseRefsWereBeingReplacedKeepsItsPreviousVersion`, `UndoLogTest`, `ReversibleRestoreTest` and `MembershipTest.dataThatEveryVoterLacksDoesNotBlockAPromotion`. In the original case the volume is now readable.
`UndoLogTest.restoreOnAFullDiskIsRolledBack` is expected to fail.

**Cost.** A volume's catch-up reads and writes the replaced chunks once more, with up to two fsyncs for each piece; not measured. Moves are unaffected. A new directory, `undo`, in the replica during a restore.
A repository's catch-up syncs its directory five more times, and each open checks for `mover-undo`; not measured. One more call to a voter for each check of a learner.
