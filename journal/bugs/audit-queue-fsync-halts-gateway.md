# audit-queue-fsync-halts-gateway

**Found by** a review of the code by a model.

**Symptom.** While the directory did not answer, an audited action halted the gateway if the fsync of its queued event failed. Every connection of that gateway ended.

**Cause.** A node halts on any failed fsync, because the state of its stored data is then unknown. An event's file is new, and nothing depends on it until its action begins.

**Fix.** The failure refuses the action, as any other failure to store the event does, and deletes the file. A failed fsync of stored data still halts.

**Test.** `AuditOutageTest.failedFsyncOfTheQueueRefusesOnlyItsAction`.

**Cost.** None.
