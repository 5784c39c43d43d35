# Intermittent test failures

Each failure of a CI run, or race found by reading, with its cause and its fix.

| Test | Cause | Fix |
|---|---|---|
| `MultiplexedCallTest.requestIsNotResentAfterItsConnectionCloses`, failed once | By reading: the proxy was still iterating its live queue of sockets when the client reconnected, and closed the new connection too | The proxy closes a copy of the queue |
| `RpcCallTest`, failed once | [A pause was blamed on the peer](bugs/pause-blamed-on-peer.md) | In the product |
| `RpcFaultTest`, `MultiplexedCallTest`, by reading | They released an ephemeral port and bound it again, which another process could take | A proxy keeps the address across the restart |
| `NbdMemoryTest` | [A reader that had yielded was disconnected](bugs/yielded-reader-disconnected.md), and the test polled for a passing state | In the product; the test holds the reads until that state |
| `NbdTlsFencingTest.reconnectToSameGatewayWaitsForHeldQueuedAndUnreadWrites`, failed once at a load average of 77 | By reading: each field of 1,000 requests became a TLS record, about 200 KB in all. That exceeds the receive buffer, so the last requests had not reached the gateway, which rightly fenced them | One record for each request |
| `InterruptedCopyTest`, `BulkTransferTest`, by reading | The copy could finish between the poll that sees it partly sent and the kills | The proxy holds the bytes beyond seven eighths of the copy until the kills are done |
| `CoordinatorOutageTest`, failed once with 20.12 s | A pause of at most 20 s expired after 19 s, which left 1 s for `Resume` and the held write | In the product: [the expiry no longer waits for a periodic check](gateway-hold-and-replay.md#the-margin-below-20-s). A margin of 2 s was tried and withdrawn: the same test requires the pause to last 19 s, and a margin is no bound |
| `ReplicaUnlinkTest`, failed once at a load average of 75 | [The test raced a payload's unlink](bugs/replica-unlink-test-race.md) | It waits for that unlink |
| `DirectoryRebuildTest`, by reading | [An election, and a gauge that was read once](bugs/directory-rebuild-test-race.md) | In the test |
| `FeedFaultTest` | [A create was refused after an erased member returned](bugs/create-refused-after-erased-member-returns.md) | In the product |
| `DiskFailureTest`, by reading | [A full disk halted a member](bugs/full-disk-halts-member.md) | In the product |
| `MonitoringAcceptanceTest.responsesMatchTheirSchemas`, failed a full run, and always would | The API description lacked the new `errorCode` of a bulk create | The description has it |
| `ReplicaConcurrencyTest.handleIsRefusedIfTheDiskFillsBetweenTwoChanges`, failed every run | Its changes were empty, and [an empty change needs no disk space](bugs/trim-blocks-reads-of-full-volume.md) | Its changes have content |
| `MisconfigurationTest.aSweepAgainstAStaleDirectoryDeletesNothing`, failed a full run | It rolls back every directory member, which [now refuse to start](bugs/rolled-back-disks-serve-older-data.md) | It accepts the loss with `force-recover`, and keeps its assertions |
| `InboundMoveDrainTest` and the fresh-heartbeat case of `PartitionedNamespaceTest`, by reading; neither has failed | A late heartbeat could add a blocker, and a gateway that was cut off could refuse the first request after the partition | None. Waiting for those states was tried and withdrawn, because an independent reading found it less strict |
| `DiskSpaceLimitTest`, `ModifiedReplicaTest`, by reading | A repeated fill first freed the disk, and a failpoint was set after the start that could open the replica | The fill appends, and the failpoint precedes the start |

## Failures after the repair changes

| Test | Cause | Fix |
|---|---|---|
| `DamagedLeaderTest.volumeIsServedAfterTheLeadersRestoreWasInterrupted` | [A restore did not begin](bugs/restore-waits-for-source-hashes.md) while its source's hashes were unavailable | It then saves every modified chunk, if they fit |
| `DamagedLeaderTest.readIsServedByAnotherMemberBeforeTheRepair` | The failure above left a damaged volume, whose repair this test then found in the log | The fix above. [The rebuild of a pack](bugs/merged-pack-unrepairable.md) was suspected, withdrawn and restored |
| `RenameAcceptanceTest` | An export took a directory rebuild for a recovery | In the gateway |
| `RepairSpaceTest.repairWaitsUntilTheDataThatItSavesFits`, with a deleted state file | [The member freed spare log segments](bugs/repair-space-test-race.md) after the test had filled its disk, so the data did fit | The test gives the member a new log first |
| `DiskSpaceLimitTest.volumeServesACommittedWriteThatNoMemberCanApply`, failed a full run, and 1 of 40 repetitions at a load average of 100 | The test filled three disks at once while a write waited to be proposed. The leader measured its full disk first and handed over, as it should. Its successor, by then full too, refused the write with ENOSPC, and a read showed that it was not applied | The test fills each follower and waits for its measurement before it fills the leader. Its assertions are unchanged. It then passed 100 of 100 repetitions; with the leader first, it fails 2 of 2 with that error |

## A move onto a full member switched

`DiskFailureTest.fileSystemThatFillsDuringCopyAbortsMove` failed for a volume in one of two full test runs (`97ae66ca`; it passed at `3140f04e`). The move was SWITCHED, where the test expects ABORTED.
It paused 558 ms after its start, so `BulkCopyAttempt` did not give the full follower its 2 s. By reading, it took that member for slow, and ended after 50 ms, before the member reported its lack of space.
Which of `MemberLags` and `LateRelay` said so is unknown. Two members hold the copy, and the old copy is kept until the third does.

No grace period is long enough, because a restore can wait for a piece, for memory or for the scheduler before its first write fails. `fullFollowerThatIsLeftOutOfTheCopyAbortsMove` blocks that restore, and switched in every run.
Now each member that a copy leaves out measures its disk before `Verify` (`LeftOutMembers`), in batches too. That costs a slow member's moves one round trip. The periodic reports were rejected, since they are up to a second old.
A member that is silent for 2 s cannot be told from a dead one, so the move continues, and later moves do not wait for it.

## A flush's failpoint was armed twice

`DiskFillsDuringFlushTest.storageMemberRepairsTheReplica` timed out waiting for `storage.flush` in one of two full test runs. It armed that point, wrote, and armed it again, which deletes the marker of a thread that is already blocked there.
It now arms the point once, and its assertions are unchanged.
With a wait for that point added after the write, the old test failed that way for both kinds. The new one then passed for a repository, but for a volume, at a load average of 190, the member never logged `Cannot flush the replica`.
Without the added wait, the new test passed in its one run.

**That second failure was the test's.** A volume checks the space again before each batch of its write-back, which follows `storage.flush`. If the periodic measurement falls between the fill and the release,
the batch is refused before it writes: the changes stay in memory, the replica has no fault, and nothing is logged. `volumeStaysIntactIfTheMemberMeasuresTheFullDiskBeforeItWrites` forces that order.
The first test now blocks a volume after that check, so that its write always meets ENOSPC. Its assertions are unchanged.

## A writer limit fell between two updates of the status

`VolumeConvergenceTest` failed once in a full test run, because the status of its move at 8 MiB/s never showed a writer limit. The first guess was that the loaded host had made the writers slower than the copy.
A trace of five runs showed otherwise: the limit starts after about 13 s, and the move ends during the first delayed write, which takes 1.1 s. The failed run had the same times, 14.4 s and 1.14 s.
The status is updated once a second, and showed the limit for only 0.6–0.7 s in three of the five.

That workload keeps its other assertions, but no longer proves that a limit engaged. A new case at 4 MiB/s asserts the status, which showed the limit in 13 to 78 polls in five runs.

## A scripted namespace recorded the announcement of a slow push

Two gateway tests failed in one of two full test runs, which overlapped other load, with one request body too many. It was the announcement that a gateway sends for a push that is older than 250 ms, which could also have taken a scripted reply.
`ScriptedNamespace` now answers announcements apart, and the tests' assertions are unchanged. A new case holds a large push at the webhook until it has been announced.

Its first version used a small push, and hung: a small push is announced only until its body is buffered. So a prune can refuse one that waits for a slow webhook, by reading; it loses nothing, and no test covers that.
