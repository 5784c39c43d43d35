# Suspicion: members with nearly full disks never recover

**Found by** an independent test by a model. Two members retried their state transfers until the run ended, two minutes later.

**Attempt.** Their logs show 22 to 34 MB of free space in each refusal, at a critical level of 33.5 MB: the load had filled the disks, and nothing freed them.
`DiskSpaceLimitTest.logIsNotRetainedForAFullFollowerAtTheExpenseOfTheReserve` repeats this with a follower that falls behind the log. It catches up once space returns.

**Result.** This is the [documented behavior](../../docs/architecture.md#disk-space). By reading, deletions in the namespace do not free such a member, because a state transfer
copies the lagging replicas before it applies them; the runbook has the operator free space. Installing the checkpoint first would leave replicas behind their records, which a rebuild from that member could not serve.
Nothing was changed.
