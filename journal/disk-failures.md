# Full disks, unreadable sectors and lost majorities

## A full disk

Only the leader checked its free space. A follower that filled halted, and a full leader refused writes although both
followers had space.

| Option | Verdict |
|---|---|
| Retry after `ENOSPC` | A store's state after a partial write is undefined, and after a failed fsync so is the page cache. Not built |
| A ballast file that is deleted when space is low | The writer that filled the disk takes that space too. Not built |
| Refuse writes when any member is full | One disk would stop a namespace that survives the loss of that disk. Not built |
| The follower withholds entries with content, and replica writes wait | Chosen. Both are states that the group already tolerates: a missing payload, and a stalled disk |

Withholding alone has a trap. With two full followers, one uncommitted write blocks the `Pin` and `Seal` entries of the drain
that would free them. The leader therefore polls its followers' space once a second and refuses content at the reserve,
well before they withhold. A disk that another program fills between two polls can still block the log until space returns.

The first test of a full follower passed on the old code: it pushed a payload first, and the follower that could not store
it stopped there by accident. The test now writes to the volume first.
It then failed in one of six runs: with free space measured only every 200 ms, the follower accepted a 4 MiB entry just
after its disk had filled. That cause was found by reading. Space is now also measured every 128 KiB and before each flush.
That first covered only followers, and the test of a full leader then failed in the same way. With the leader covered, it
failed again: the apply thread waited for space, and with it a committed request. Changes now stay pending instead.

## `EIO`

Marking the replica as damaged is not enough, because a repair rereads the files that it reuses and meets the same sector.
The repair then discards the directory, but only after another member has verified every byte of its own replica.
`EIO` in an old copy stays an unanswered inspection: as divergence it could never be resolved, since the fingerprint reads
the same sector. `EIO` while applying a change first halted the node, and now [faults the replica](replica-repair.md). The tests inject the
error at failpoints, not in a device.

## A lost majority

| Option | Verdict |
|---|---|
| A call to the running survivor | MicroRaft cannot change its membership without a quorum, so the member would have to be restarted inside its process. Not built |
| Offline, keeping the group id | A lost member that returned with a longer log would bring committed entries that the survivor has replaced. Not built |
| Offline, with a new group id | Chosen. A returning member gets no valid probe reply from the survivor, so even both together never pass the recovery barrier |

The lost nodes stay as learners with unused disk ids. No command to add a member was needed: an empty disk rejoins, and
`node replace` works.

A member that stops between a state transfer and the reset of its log has a checkpoint ahead of its log, and halted as the
survivor. The rebuild now reads the checkpoint's index and starts the log there. Doing so at every start of a sole voter was
rejected: it would hide a log that has lost committed entries.
