# One memory budget

## Problem

About 14 independent budgets added up to 134% of the heap, and caches were outside them. Listing ten repositories of
500,000 refs killed storage nodes, thirty clones blocked each other with partial reservations, and seven paused NBD
clients froze a gateway for 57 s.

## Options

| Option | Assessment |
|---|---|
| Fixed budgets that sum to less than the heap | A large push would no longer fit in 1 GiB while most of the heap is idle. Not built |
| One queue for all bytes | A holder that waits for a slow client or for the log would block the work that frees it. Not built |
| **Ordered pools with guarantees, a shared remainder and shares per owner** | A thread waits only for a later pool, so there is no cycle. An operation that outgrows its reservation restarts |

[Memory](../docs/memory.md) has the rules. [Tombstones](unlink-recheck.md#tombstones) and
[paused NBD clients](nbd-paused-clients.md) have their own entries.

## Measurements

All with 1 GiB heaps. At `80d1ab6`, on a shared host, no node stopped:

| Load | Result |
|---|---|
| 10 and 30 clones of 300,000 objects | 5 s and 15 s |
| A push of 4 GiB of zeros | Accepted at the first attempt, in 31 s |
| 32 pushes of 200,000 refs (the gateway had 4 GiB) | All accepted, in 13 s |
| Three listings of each of twenty repositories of 500,000 refs, after a restart | All answered |
| 32 paused NBD clients | Writes to another volume succeeded |
| A sweep of a full namespace | Free space rose from 126 to 324 MiB within 10 s |

`bin/mover bench isolation` on an idle host with 32 cores and one disk. Each cell is one run: the load's time, and the
neighbour's p99 for a push and a write. The target is 250 ms.

| Load | `80d1ab6`, without startup caches | `6127246` |
|---|---|---|
| None | 12, 12 ms | |
| 200 clones | 24 s; 44, 42 ms | 40 s; 15, 14 ms |
| A push beside 100 stalled clones | 19 s; 125, **267** ms | 26 s; 23, 19 ms |
| A blob of 4 GiB | 60 s; 9, 8 ms | |
| 32 pushes of 200,000 refs | 22 s; 188, 147 ms | |
| 80 listings of 500,000 refs | 14 s; 31, 26 ms | |
| A drain of forty such repositories | 25 s; **723, 722** ms | 21 s; **269, 522** ms |

## What memory does not isolate

**Processors.** The `work` pool had also limited how many clones ran. Once [clones shared their selection](clone-storms.md),
200 threads wrote packs at once, and waited up to 368 ms for a monitor.

| Writers of long responses | 200 clones | Neighbour's p99 |
|---|---|---|
| Unlimited (shared host) | 8.8 s | 377, 577 ms |
| Half of the processors, unfair semaphore (shared host, `fcdd59e`) | 8.4 s | 1,244, 625 ms |
| **Half of the processors, fair semaphore** (idle host) | 40 s | 15, 14 ms |

The hosts differ, so the rows are only roughly comparable. The fair semaphore is the one that met the target. It left
the load average at 4, presumably because it wakes waiters one at a time, for 128 KiB each. Longer turns are untried.

**The disk.** Garbage collection was a wrong guess for the drain: no safepoint in it took 100 ms. A separate process saw
syncs of up to 185 ms, while each destination member wrote 50 MB of refs twice per repository through the page cache.
Those files are now synced by the MiB through the background scheduler. The table predates that change.
It did not reach the target: two runs beside other work (load 14–16) gave 746 and 423 ms, then 322 and 249 ms. The cause was the kernel's run queue.
[A queue for processors](processor-queue.md) has since replaced the semaphore above.

The first push to an idle repository of 500,000 refs waits while its refs are loaded and hashed: about 1 s with twelve
opening at once. Pushes to the forty took up to 2.9 s at the start of the drain.

## The rules in 0.4.0

The largest pool, `work`, validates pushes and enumerates fetches
in up to 54% of the heap. At a pool's limit, caches evict, git request bodies go to disk, large API bodies and pages get 503,
HTTP and SSH connections that are not authenticated are closed, SSH commands and NBD connections are refused, and other work waits.
Lasting `mover_memory_waiters` call for a larger heap.

A request reserves all that it needs at once, and is refused if that exceeds 7/8 of the maximum. A namespace, a resource and a connection each hold
at most three quarters of what their siblings leave, and take turns, so a backlog delays only its owner. These shares shrink as other pools take memory.
The NBD writes of a namespace together hold at most three quarters of its share, so that a full namespace has memory for reads.
An NBD write whose upload takes over 2 s while others wait continues in the gateway's [spool](../docs/request-path.md#resumed-reads), or in memory if its volume's share of that, or three quarters of the disk's free space, is used.
The HTTP requests of one token get 503, or are cut if their response has begun, once their connections hold 7/8 of what other tokens leave. A pack or ref listing above 16 KiB counts as 256 KiB until its client has read it; those of one repository have the same share, and all together leave space for other requests. New connections always have 2% of the heap.

| Operation | `work` memory |
|---|---|
| Validating a push | 80 bytes per object, 112 more per delta, and three times the largest tree or delta result |
| Deciding or applying 256 KiB of ref updates or more | 270 bytes per ref and four times its name, and as much again for garbage if that fits. The change is flushed at once |
| Enumerating a fetch | 24 bytes per object that the [reachability index](reachability-index.md) in `cache` covers; otherwise 48, and 200 more per commit. Equal concurrent fetches share one enumeration |
| Sending a pack | None. It takes 512 KiB of `responses`. While that pool is below a fifth, it adds 8 bytes per object for offset deltas, and 2 MiB to hash a large pack on a second thread |
| Sending a delta whose base the pack omits | Three times an object above 1 MiB, only while it is decoded. The client then holds one copy in `response_objects`, or slices of at most 4 MiB once that pool is half full |

A fetch's request takes about 100 bytes of `fetch_requests` for each want or have beyond its first 16 KiB, and a long ref listing 256 KiB, until the response ends. If that is unavailable, the gateway repeats the request.
A fetch receives keepalives while it waits, for as long as its client stays connected.
