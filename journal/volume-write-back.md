# Write-back of volume writes

## Problem

A durable 4 KiB write cost every member 2 to 2.8 disk operations, which a drain from an ageing source needs. Beside its share of a log sync, it read the chunk that it replaced
([the overwrite check](volume-overwrite-check.md)), wrote the chunk, and dirtied a page of hashes, one of sums and one of intents, which every `syncfs` of another replica's flush wrote out.
The hashes were written on the log's apply thread, where a cache miss waited behind the drain's reads. The first write after each flush waited for two syncs of the dirty marker.

## Options

| Option | Assessment |
|---|---|
| Leave the data in the page cache | Any `syncfs` writes all of it at once, ahead of the log. The kernel's memory is outside the budget, and a full disk still stops the apply |
| Buffer only the data | The hashes alone cost up to one operation for each write between two syncs |
| Count the buffer as `UNFLUSHED_CHANGES`, as repositories do | Needs no new policy, but at its limit the apply thread waits for a whole checkpoint, so one fast writer on a slow disk would stall its namespace |
| A log-structured image | One sequential write, but the image would no longer be raw data |
| Rewrite the clean gaps between dirty chunks | Fewer operations, but a power loss could tear acknowledged data that no redo restores. Gaps are only read |
| **Buffer data, hashes, sums and intents by chunk, in a pool of their own** | Applying touches no file. A full disk or a long trim no longer delays a read, so the overlay for full disks and the waits for background writes are gone |

Only the last was built. A crash leaves the states that a power loss could already leave. The overwrite check needed one addition: redo merges changes that the previous process may have written one by one,
so a chunk remembers the hash prefixes of the writes that it has replaced in memory.

## Disk operations

Measured with uniformly random 4 KiB writes at depth 32 to a filled volume of 512 MiB, whose image was evicted from the page cache. Three members shared one ext4 loop device, which nothing else used.
The counts run until the images have the writes, for each write and member. One run each.

| Writes | Build | Reads | Writes | Flushes | **Operations** | Bytes read; written, per byte |
|---|---|---|---|---|---|---|
| 130,000, or one checkpoint | `1167ec42` | 0.65 | 1.06 | 0.03 | **1.74** | 1.65; 2.18 |
| | `de177545` | 0.08 | 0.50 | 0.05 | **0.64** | 1.92; 2.00 |
| 20,000, and then idle | `1167ec42` | 0.93 | 1.08 | 0.04 | **2.04** | 0.93; 2.67 |
| | `de177545` | 0.25 | 0.97 | 0.07 | **1.29** | 2.98; 3.04 |

**The target of one operation is met only if a checkpoint's writes are dense enough to merge.** An isolated chunk needs its own write, and a read unless it fills a hole or is cached. The bytes did not fall:
gaps of up to 32 KiB are read, and the log fills new segments with zeros until it can reuse them. In the second case, gaps of 16 KiB gave 1.44–1.53 operations in three runs on another disk.

In `busy-volumes` on separate machines, a source member made 1.26 operations for each volume write before the drain, against 1.93 at `0d2843d3`, with those of 170 pushes a second in both. During the drain it made 1,158 writes a second
against 2,596 (one run each, on different machines).

**A wrong first layout:** each pending chunk had its own hash object, and following those pointers for every page of hashes took 27% of the leader's samples. A group now keeps them in one array.

## Old copies

Deferring moves up to a checkpoint's writes into a drain, because an old copy was flushed before its check. It is now reopened read-only with its changes in memory, as a repository is.
The one pass that verifies the image also compares the chunks that those changes would replace. The gain was not measured alone.

| Mistake | Correction |
|---|---|
| Every unflushed volume deferred its flush. One that followed the check then outdated the stamp, and the image was read again (`IdleVolumeTest`) | Only a volume with changes in memory defers it, and in quarantine only a checkpoint or a lack of memory writes them |
| A difference made the check write the changes and start again | It is reported at once, unless a write-back ran meanwhile. The flush of the diverged copy saves what it replaces |

## Zeros over holes

qemu sends at most 32 MiB of zeros in a request, one at a time, so an almost empty image of 100 GiB took 3,200 commits. Storage cannot skip the commit: without a receipt, a delayed attempt of the
same write would erase later data. The gateway instead reads the range's extents together with the fence, and acknowledges if there are only holes. That costs a trim over data one more round trip.
`qemu-img convert -n` went from 5.3–5.9 s to 2.4–2.5 s, against 1.3 s with `qemu-nbd` (three alternating runs). What remains is the round trip of a linearizable read.
