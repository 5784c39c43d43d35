# left-out-leader-stalls-writes

**Fixed.** A move may switch before a slow follower has its replica ([stragglers](../stragglers.md)). If that member was elected while its restore was running or hung,
it kept leading, and writes to the resource waited although another member could serve them. With a blocked restore they waited four minutes. No write was lost.

`RepairHandover` ran only after a failed repair, or when a repair received bytes. It is now a periodic check of the leader's unavailable replicas. Two related cases turned up:

- **A running restore records no fault**, because it holds the replica's lock. The member therefore reported itself as healthy, and the balancer could choose it. Its report now lists such copies.
- **Each member can lack another replica**, for example two followers that were left out of different moves, after the leader's failure. No member is then healthy, so they take turns of 2 s while clients wait.
  Forwarding a write's validation to the member that has the replica would avoid the turns, but needs a second write path.

All three cases of `LeftOutLeaderTest` failed before the change.
