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

## Zeros over holes

qemu sends at most 32 MiB of zeros in a request, one at a time, so an almost empty image of 100 GiB took 3,200 commits. Storage cannot skip the commit: without a receipt, a delayed attempt of the
same write would erase later data. The gateway instead reads the range's extents together with the fence, and acknowledges if there are only holes. That costs a trim over data one more round trip.
