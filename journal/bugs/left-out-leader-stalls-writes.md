# left-out-leader-stalls-writes

**Open.** A move may switch before a slow follower has its replica ([stragglers](../stragglers.md)). If that member is elected while its restore is running or hung,
it keeps leading, and writes to the resource wait although another member could serve them. With a blocked restore they waited four minutes. No write was lost.

`RepairHandover` runs only after a failed repair, or when a repair receives bytes. A periodic check of a leader's unfinished restores should cover both cases; it has not been tried.
`LeftOutLeaderTest` is expected to fail.
