# A group whose disks were rolled back served older data

**Found by** the design of the [recovery barrier](../recovery-barrier.md), and an independent test by a model.

**Symptom.** After every member was restored from a disk image, or one disk was erased and a second rolled back or damaged beside a lagging third,
the group elected a leader and served without the later writes. Nothing reported it, and the feed skipped changes.

**Cause.** The barrier compares a member only with the other members.

**Fix.** Nodes outside a group witness its last committed entry. Every second, each node exchanges positions with each directory member, and both
keep them in a checksummed `witness` file. A starting voter stays RECOVERING if no voter's log reaches the witnessed entry, and logs why.
`force-recover` on one member accepts the loss and starts a new history, so the feed asks for a resync. A witness that has seen a rebuilt group also
marks the disks of the given-up group as superseded.

| Option | Result |
|---|---|
| Store the positions in the directory's log | Rejected: each group's entries would cause entries in the other for ever, and a start would need the directory's majority |
| A running leader compares its read index | Rejected: an election's entries can hide a short rollback, and a wrong witness could stop a serving group |
| Compare the logs at the barrier | Chosen: nothing has been appended yet, and a running member is never affected |

**What cannot be fixed.** A witness lags by up to a second, and its file by another. Closing that gap needs every write to wait for a node outside the
group, so an outage of the directory would stop all writes. Nothing can detect a rollback of the witnesses together with the group. A member also
starts without its witnesses after 1.5 s if another voter runs, and otherwise after 30 s (the directory after 5 s), so that no start depends on another group.

**Failed attempt.** A namespace first waited for the directory without a limit, and `CutOffGatewayTest` failed because it never elected a leader.

**Tests.** `RollbackCheckTest`, `WitnessStoreTest` and, with real processes, `RolledBackGroupTest`.
`RollbackCheckTest.rollbackOfUnwitnessedEntriesIsRefused` is expected to fail.

**Cost.** One more call per second from each node to each directory member, and one small synced file per second on each node while the positions change;
not measured. By its timeouts, a directory member starts 1.2 to 1.5 s later, or 5 s if no other node runs. A namespace whose members all restart
elects its leader up to 30 s later while no directory member answers; it already served no client without the directory.
