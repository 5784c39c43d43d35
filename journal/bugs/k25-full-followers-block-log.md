# Two full followers blocked deletions and outbound moves

**Found by** an independent test by a model.

**Symptom.** If both followers filled while pushes ran, nothing committed until space returned.

**Cause.** The leader learns of its followers' space once a second, and appended content meanwhile. Both followers withheld that entry, and every
later one waited behind it.

**Fix.** A follower with critical space now polls its peers as the leader does. While no majority has space, the leader proposes no more content, so
the follower appends what is already in the log, down to the level at which its replica writes wait.

**Tests.** `DiskSpaceLimitTest.entryProposedBeforeBothFollowersFilledDoesNotBlockAnOutboundMove`.
It fails if a follower with critical space appends no content: the move never switches.

**Cost.** Two status calls a second from such a follower. With both followers below the last level, the log still waits for space.
