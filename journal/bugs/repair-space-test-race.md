# RepairSpaceTest filled a disk that the member then freed

**Found by** test runs, in which `repairWaitsUntilTheDataThatItSavesFits` failed now and then.

**Symptom.** The repair saved 16 MiB on a disk that should have had 4 MiB above its reserve. Then `saved/` existed too early, or the repair finished and the test timed out.

**Cause.** In the test. A member with less than twice its reserve free deletes its spare log segments but one, of up to 16 MiB each. Filling the disk triggers that,
and their number depends on when earlier writes were truncated. The repair rightly used the space.

**Fix.** The test erases the member and lets it catch up before the mount, so its log has a few KiB. Sizes, timeouts and assertions are unchanged.

**Test.** With 64 MiB written beforehand, mostly while checkpoints were blocked, the old set-up failed 2 of 2 runs, once in each way, and the new one passed 2 of 2.
The class then passed 5 of 5 runs, at load averages above 100 on 32 cores.
A failed `cp` and a failed restart in an earlier loop were not reproduced. Each case leaves up to 32 MiB on the member, so repeats on one cluster would overflow the tmpfs of 256 MiB.

**Cost.** One more restart and state transfer in each case.
