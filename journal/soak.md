# Growth under repeated drains

## Problem

Deferred work is no gain if it accumulates. `bench soak` ran three times on 464 small resources in three namespaces at 100
pushes/s. The files were in memory and the host was overloaded, so its latencies mean nothing.

| Run | Drains; moves | Peak RSS of a storage node, second and last tenth | Heap limit |
|---|---|---|---|
| 10 minutes | 301; 91,958 | 935, 1,211 MiB | 1 GiB |
| 10 minutes, later code | 162; 48,843 | 884, 1,493 MiB | 1 GiB |
| 5 minutes, later still | 138; 42,017 | 953, 2,342 MiB | 3 GiB |

No run had a client error or a lost write. Log size, unflushed replicas and trash showed no trend.

## Where the memory goes

The first guess for the last run was a native leak, and was wrong: the heap limit had been raised. In a repetition with native
memory tracking, G1 had committed 2,034 MiB of the 2,657 MiB on the largest node. One node's live heap was 82, 125 and 186 MB after about
43, 81 and 120 drains, and a heap dump attributed 142 MiB of it to `BlockCache`, which has a fixed number of slots. The coordinator's
live heap stayed at 31–34 MB.

One thing grows without a bound: a storage node keeps a tombstone in memory for every copy that has left it (12,059 records
after those 120 drains).
