# The layout of a volume

## Problem

A replica's files trail the log. After a power loss any sector written since the last flush may be old,
new or torn, and redo must reach the exact content and digest. Yet a sector damaged in any other way
must stay detectable, or reclaim could delete a modified copy. A 4 KiB write should need no data read,
and every cost should follow allocated data, because volumes are sparse.

## What a change contains

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| The client's writes; each replica merges partial chunks and updates its own hashes | Redo would merge with torn data and subtract torn hashes. The digest is wrong during redo, and recomputing it from the files turns real damage into valid hashes |
| Whole chunks, their hashes and the new digest, from the leader | Exact, but the leader subtracts old hashes that nothing checks. One flipped bit in its hash file would give every replica a wrong digest for good |
| **The same, plus a sum for each page of hashes** | Costs one more 32-byte write for each group that a change touches |

The first plan had only `data` and `hashes`. The `sums` file was added to let the leader check a page
before using it, and the sums are checked against the digest once for each open. Applying a change reads
nothing, and followers hash nothing. The same file is the top level of the comparison in a restore:
64 KiB for each GiB.

A page of hashes and its sum can also [both revert](bugs/reverted-volume-hashes.md) while the replica is open.

Chunks are 4 KiB because file systems write that unit. With 64 KiB chunks the hashes would take 0.05%
instead of 0.8%, but each small write would read, hash and log 16 times its size.

## Copying under writes

A copy-on-write snapshot would keep the old content of every overwritten chunk for the whole copy, and
then send every intermediate write. The source instead serves current content and remembers which
chunks changed, in a queue of 131,072 runs. If the queue overflows, the next pass compares sums again, so
memory is bounded and nothing is lost. Only the last pass, at most 8.5 MiB, holds off changes.

A torn replica can have a sum that equals the source's above data that does not. The `dirty` marker makes
a restore rehash such a replica. It is created once for each open and removed at a clean close, because
removing it at each flush would put an fsync on the apply path after each one.

## Direct I/O

Measured in one process without a log or a network: 1 GiB of random data, 512 MB heap, ext4, three
alternating runs, on a 32-core VM shared with other builds and tests. The runs were noisy: a later,
single run of the second column restored at 631 MiB/s.

| | All buffered | Direct restore and verify | Also direct apply of runs from 128 KiB (chosen) |
|---|---|---|---|
| Decide, apply and flush 4 MiB writes, MiB/s | 282, 273, 211 | 214, 175, 227 | 298, 420, 520 |
| Restore to an empty directory, MiB/s | 148, 176, 117 | 221, 202, 158 | 175, 245, 303 |
| Verify, MiB/s | 1,330, 1,860, 886 (from the page cache) | 689, 587, 668 | 623, 745, 962 |
| Then random 4 KiB writes a second, one thread | 15,400, 14,600, 11,100 | 17,200, 15,000, 14,200 | 19,200, 22,900, 25,400 |

The guess that buffered writes would keep the apply thread free was wrong: they occupied it longer than
direct ones did. Small writes were also slower afterwards, probably because they land in large folios;
that cause was not confirmed. Repeating a restore with no difference took 10 to 25 ms.

Four `fio` jobs wrote 512 KiB blocks directly into one sparse file at 1,290 MiB/s, and 4 MiB blocks at
2,330 MiB/s, so a restore is well below the disk's limit. It moves each byte through the disk three times
here: source read, write and read-back.

## Sessions

Numbering each write would order one gateway's writes, but a client that reconnects through another
gateway cannot tell it the last number. A session number in the log orders gateways instead.

Reopening a session after a timeout is unsafe if it is unconditional: an abandoned gateway would take the
session back and replay its queue over the client's newer data. Renewal is therefore conditional on the
old number, and a fenced session never resumes. A write with an unknown outcome fails with `EIO` and is not
sent again, because a second application could overwrite a concurrent write that was acknowledged. It is [now sent again](bugs/eio-before-hold-timeout.md).

### A reconnect to the same gateway

All connections to one gateway share a session, so a write that was still in the network when its client
reconnected could overwrite a later one. NBD has no client identity and no message with which a server could
probe a connection. Its specification orders nothing between connections, except for flushes under
`CAN_MULTI_CONN`, and says that without that flag clients should not use several.

| Option | Result |
|---|---|
| Wait for the requests that have reached the host (`WriteBarrier`) | Kept, so that the new connection reads their effect. It cannot see the network |
| Trust a connection again after a reply did not reset it | Unsound behind a proxy, or if the client leaves the old socket open |
| Each connection fences all earlier ones | Sound, but `nbdinfo` or a backup on the same URI would disconnect a running VM |
| **Refuse only a write to bytes that a later connection has written (`ConnectionOrder`)** | Sound, and free with one connection. A client that spreads overwrites over connections is disconnected, so the flag is withdrawn |

## Torn write or outside modification

Catch-up verifies an old copy before it restores over it, but skipped that for a volume with a `dirty` marker. The
member redoes its own log first, yet its last entries are not known to be committed, so the files can be ahead of
every version that it can name. Options, of which the last two were built:

| Option | Why not |
|---|---|
| Compare data with the local hashes only | A kill between the two writes of a chunk looks like a modification |
| Also compare with the peer's hashes | "New hash, old data" and "modified, never rewritten" look the same |
| A synced bitmap of regions, as in RAID | An fsync on the apply path for each new region, and random writes soon mark all regions |
| **An unsynced ring buffer of the exact runs** | One more buffered write for each change. Exact after a process crash. A power loss can drop an intent and keep its write, which errs toward DIVERGED |
| **In addition, the runs of the log's entries above the known commit index** | No cost for a write: the log is the synced record that the ring buffer is not. A state transfer now waits for redo, which it could overtake. The ring buffer stays for a leader, which applies an entry that both followers have synced without waiting for its own sync |

## Batches in flight

The gateway keeps four batches in flight, so transfer and hashing overlap the previous commit. That
defeated the writer throttle, which delays a batch by at most 2 s: four batches of 4 MiB still pass
8 MiB/s. With a 30 MiB/s writer and a move limited to 4 MiB/s, the throttle had reached 481 KiB/s after
42 s with no effect, and the run was stopped. The gateway now keeps one batch in flight after a slow one.
The same move then finished in 52 s, and the slowest write took 8.2 s (one run each).

[volume-speed.md](volume-speed.md) has the later work on throughput, and [volume-overwrite-check.md](volume-overwrite-check.md)
on modifications under a missed write.
