# Doing each check once

## Problem

In 0.3.0 the sweep made nine tenths of a drain's reads, and four fifths of its CPU time on real packs. It read every destination replica twice, walked
a repository's objects on all three members, and read every old volume on all three.

## Gains

All measured: one resource is drained between two namespaces of three members, with TLS and no clients, after two drains that warm the JVMs. Figures are sums
over a side's members from `/proc`, without JIT compilation. There is one run for each row, on a busy host: byte counts repeat, and CPU times vary by about 30%.
Each row adds one change.

| git/git, 329 MiB of packs | Destination reads per byte | CPU s/GiB of the sweep | Of the move and the sweep |
|---|---|---|---|
| 3544b871 | 9.00 | 81.9 | 100.7 |
| One read-back, 13e4ff46 | 5.99 | 76.9 | 93.7 |
| Stored walks, 2405e0ad | 3.30 | 3.4 | 23.8 |

| A volume of 516 MiB | Reads per byte: source; destination | CPU s/GiB of the sweep | Of the move and the sweep |
|---|---|---|---|
| 3544b871 | 3.99; 6.00 | 17.5 | 37.3 |
| One read-back | 3.99; 3.00 | 13.2 | 35.8 |
| Stamps, 48eee4ef | 1.00; 3.00 | 7.0 | 29.0 |

The remaining 0.3 bytes for git/git are the restore's peeling of tags. Of the sweep's 3.4 CPU s/GiB, 1.3 are the destination's; the rest is mostly the idle cost
of the other processes. The volume's read-back is bound by SHA-256. The move's own cost belongs to the [bulk transfer](bulk-transfer.md).

At 5ae2d146, with the new transport too, the destination read 3.27 bytes per byte of git/git, and the whole drain took 20.5 CPU s/GiB (31.2 for the volume; one run). The aim of 8 is missed, mostly by the move.

## One read-back

The read-back that counts is the last, so the one before `Quarantine` went. A damaged current copy is now found while the old one is in quarantine.
`QuarantinedCopyTest` showed that a repair and `declare-lost` work from there. One rule of the directory's rebuild accepted only a RETIRED copy, and was widened.

A leader of 0.3.0 omits the links from its check, so the sweep keeps its own inspection until the source's group reports feature level 4.

A wrong assumption cost the whole gain at first. The planner skipped its inspection only if it had the current copy's record, and a drain's own reclaiming often had none: the fleet
benchmark still showed 8.4 bytes per byte. The planner now reads the record.

## Stored walks

| Option | Verdict |
|---|---|
| Trust the manifest's connectivity proof | It is recomputed from a flag whenever the manifest is written, so it also covers a list that has lost a pack. That [was a loss](bugs/k2-restart-forgets-scrub-finding.md) |
| Results from the scrub only | A repository that was pushed to since then gains nothing |
| Exact dependencies for each push | Only the leader knows in which packs the links resolved, and the other members have merged theirs differently |
| Each result names all other packs | Quadratic, in a record that each flush appends |
| Each result names the next pack of a cycle | Chosen. It overstates the dependencies, which costs nothing, because no pack is ever removed except by a merge |

A result is created by an event: a validated push, a merge that `MergeProof` has compared with its inputs, or a walk. It names a pack by a hash of its checksums. The results
are a field of the manifest and not of a pack's record, so a member of 0.3.0 drops them, instead of keeping records that no longer compare equal.

A finding of damage is stored as the absence of results. The next check then walks and finds it again, wherever the copy has moved, and nothing has to clear a finding.

Data from earlier releases has no results until its next scrub. Members with the same flushed content then share one walk. Those whose packs differ each walk, since one's
success says nothing about the other's list; so do those of a copy under 4 MiB, where a second call would cost more.

The first version [made unmodified copies diverge](bugs/reordered-walk-results-diverge-move.md).

## Stamps for volumes

A change time cannot tell this process's writes from another's, so a stamp holds only for a volume that nothing has written since a full check. The kernel's test for writers,
a read lease, also fails on this process's own descriptors. So the store of an idle volume is closed for the stamp, and the check opens it again.

| Choice | Reason |
|---|---|
| The stamp precedes the lease, and both precede the reads | In the other order, a mapping could be made and dirtied between them |
| No lease support means no stamp | The unlink treats that as "no writer", which is too weak to replace a read |
| In memory only | A power loss can keep a write and lose its change time. After a restart, volumes are reread until the next scrub |
| The read-back leaves a stamp | A volume that has moved in needs no further read |
| A check 5 s after half of a volume's size was written | It covers imports. The reads are at most twice the bytes written, and precede the drain instead of lengthening it |
| None below 1 MiB, and no early check below 4 MiB | Closing, listing and reopening cost about as much as the read (estimated) |

**Busy volumes gain nothing.** One write or attach after the last check, and all three members read everything: 4 bytes per byte, as before. A source that is full of attached volumes therefore
needs four times its size in reads. Tracking this process's own writes would not help, because another program's write in between leaves no trace. Two ways remain, both untried:
to make the files unwritable for others while they are open, or to let each member's share of the move count as its check, which saves one read in four.

### After a restart

`slow-disk` read 1.61 bytes per byte because its nodes had just started, and the first scrub follows an hour later. A rolling upgrade before a drain has the same effect.

| Option | Assessment |
|---|---|
| Store the stamps | They must not survive a power loss or a remount, so they need the boot's and the mount's identity, and a place outside the replica. The scrub rereads everything within the hour anyway |
| The read that a member makes to send counts as its check | It saves one read of four, and the snapshot holds the files open for writing |
| Check during the transfer | The disk is the limit, so the same reads take the same time |
| Check each idle volume of at least 4 MiB after a start, and skip it in the first scrub (chosen) | No further reads and no new condition for the guard. The reads move ahead of the drain; one that begins at once still pays for them |

A volume of 128 MiB that was drained 20 s after a restart cost the source 4.04 reads per byte at `1167ec42`, and 1.01 with the check (measured, one run each).
At full size, with its written volumes and the clients' reads, the source read 1.84 before and 1.51 at `ecc26530`, which differ in much else. `slow-disk` was not repeated.

Reviewing these conditions exposed an older gap. A process that had a volume mapped during the member's report could write to a dirty page, which sets no change time, and exit before the unlink.
A report's stamp now counts only if there was no writer.
