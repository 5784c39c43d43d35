# Copies, snapshots and growth

Twenty workspaces from a template of 49 MiB took 92 s through the client, a volume in use could not be exported, and a full one returned under another name.

## A copy pins nothing

The first plan was a move without `Seal`: `Pin`, `Stage`, `Verify`, `Append`, and activation under a new id. Reading the code ruled it out before it was built.

| A move's part | Why a copy lacks it |
|---|---|
| `Pin` | A copy has one pin. Twenty copies of a template would run in turn, and a drain would wait behind them. Each failure would also need an `Abort` |
| `Append` | It needs the pin's list of changes, which every payload clears. A restore already ends at exactly one version |
| `MoveRecord` | It has one resource id and two epochs. A RESERVED name already has a sweep, a drain's count and a rule for lost namespaces |

What remains is the bulk copy, and one agreement. Three members that restore a busy volume end at three versions. The lower ones copy the highest from their peer,
which nobody writes, so one pass suffices. Every replica is then a pure restore, and no change of one history is ever applied to files of another.

The source is not recorded in the namespace. The coordinator names its current copy in each round, so a source that has moved costs one failed round.

## A member can be ahead of the copy

In a move, `Seal` ensures that no later version exists. The source of a copy continues, so a member that the leader left out can hold version 13 while the copy begins at 10.
It would skip the copy's writes 11 to 13 as a redo, and serve the source's instead.

| Option | Why not |
|---|---|
| Wait for all members | No snapshot while a member is down |
| One member reads the source, and the others read it | Twice the time, and a new leader can leave the same problem |
| Begin at a version that no source can have | Buffers, redo and both stores assume consecutive versions, and a reflog has versions |
| An entry in the source's log that ends the transfer | It needs a pause of the writers, and the pin |
| **A marker beside each replica, until it has matched the fork point** | Chosen. The markers for forced recoveries already had the repair |

Without the check, `ForkTest.leftOutMemberWithALaterVersionDoesNotSkipTheFirstWrites` never finds the write on that member.

The check has a danger of its own: a delayed request could advance the two members that `FinishFork` counted, and all three would then be invalid.
So a member replaces its replica only below the version of a `Restage`, and `FinishFork` is rejected below that version.

A namespace that has lost `FinishFork` must not transfer again, since a snapshot would silently get a later instant. The directory records the point, and the recovery repeats the entry.

## Export

A copy for each export would need space and time even for an idle volume. The export therefore reads directly, checks the version each second, and starts again from a snapshot after the first write.
At worst it reads the volume twice.

A killed client at first left its snapshot. It now renews a lease in the directory, and gateways close and purge the snapshot after that. A fixed expiry would fail long exports. A cleanup by the next export might never run,
and one by the gateway when a connection ends would not survive that gateway. A directory rebuild forgets the lease, and the snapshot then stays.

## Growth

The size is an attribute, so `Append` carries it, and `Seal` covers it by the version. The digest ignores zeros and stays the same.
A replica may be behind or ahead of its record, so its state file, not the record, says how large its files are.

| Option for a crash during growth | Why not |
|---|---|
| Accept any larger file while the replica is dirty | Another program's appended data would become part of the volume |
| Truncate to the state file at open | It deletes that data |
| **Rewrite the state file before any later write, and accept only a larger hole** | Chosen. It costs one sync for each resize |

Gateways had cached the size with the route. One that is cut off from the directory would have offered a grown file system a smaller device.
The handshake already read the record for its fence, so it takes the size from there at no cost.

Two cases were easy to miss. A sender that lags behind a resize would have reported a request beyond its end as damage to its own replica.
And the key of an attachment's session included the size, so a reconnect after a resize would not have waited for the earlier connection's writes.

## Checks

`volume/src/test/scripts/snapshot-mounted-volume`, one run: six snapshots and one export of a mounted ext4 under two writers needed only the replay of the journal, and held every synced file.
The volume grew during a held move, `resize2fs` grew it from 512 MiB to 2 GiB, and all 277 files were intact after another move.

The fault runs record a whole copy as one read of its source. One run of two minutes with 91 faults of 24 kinds started 53 copies, and had no violation.

## Speed

All measured with `bench/copies.sh` at 74defa7c, on a shared host of 32 cores with a load of 20 to 29. Twenty commands run at once, and the times include their start. The first run is that of cold nodes.

| 20 copies of 49 MiB in a volume of 8 GiB | Seconds |
|---|---|
| `volume copy --wait` | 4.40; 2.59; 3.11 |
| `volume create`, `attach` and `qemu-img convert` between two volumes | 7.16; 4.44; 5.49 |
| `qemu-img convert` between local files, one replica | 0.61; 0.71; 0.65 |

Three replicas at the rate of the last row would take about 2 s (extrapolated). The 92 s of the first paragraph came from another host, so they are no baseline.
At a load of 110, one run copied a repository of 503 MiB four times in 11.1 s, against 5.4 s for four local clones with one replica.

Not measured: a quiet host, separate machines, one large volume, and twenty copies in turn. A copy within a namespace still crosses the network; neither a local read nor a reflink was built.

## The protocol in 0.4.0

The code calls the new resource a *fork*. The source's log takes no part.

1. A gateway reserves the name, and `StageFork` creates a STAGING copy. A coordinator drives the rest.
2. The source's leader confirms its version by ReadIndex. Each destination member runs a move's bulk copy, and reaches that version or a later one.
3. If their versions differ, `Restage` records the highest, and the others copy that member's replica.
4. `FinishFork` activates the copy at the *fork point*: the version, digest and size of a majority. `CommitCreate` lists the resource, and records the point for a namespace that loses the entry.

A member that was left out may hold a later version of the source. It compares its replica with the fork point before its first use, and copies it again unless they match.
