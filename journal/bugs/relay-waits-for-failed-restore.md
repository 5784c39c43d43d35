# relay-waits-for-failed-restore

**Found by** a model that read the code.

**Symptom.** If a receiver's restore ended before its first piece, a resuming peer's requests to it waited for up to 5 s, once per transfer.

**Cause and fix.** Only the first piece or a report of resumption released them. The end of the restore now does too, at no cost.

**Test.** `PieceRelayTest.peersDoNotWaitForARestoreThatFailedBeforeItsFirstPiece`.

## Slow moves after a relay's restart

That wait is too short to explain [moves of 13 to 40 s](../fleet-faults.md#faults), and they did not reproduce. In a drain of 36,500 small resources to two namespaces on one host,
without this fix or client load, a destination's follower was killed after 30 s and restarted 5 s later. It repaired 2,975 replicas. The longest move to its namespace took 1.5 s,
against 1.3 s for the other, and none failed. The run had no limited links, so it does not test the [scheduler's repeated holds](../background-scheduler.md#latency-during-a-drain), which were removed earlier.
