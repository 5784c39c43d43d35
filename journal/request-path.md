# The request path

## Problem

At 2,000 pushes/s and 2,000 ref listings/s on a quiet 32-core host, the gateways used 4.5 cores and the storage
nodes 10. The median ref listing took 5 ms without a drain and 27–95 ms during one. MicroRaft confirms a read index
with append requests and keeps one in flight per follower, and a follower syncs on its Raft thread. Every read
therefore waited behind an fsync.

## Method

All figures below are from single runs of `bench drain` with 2 namespaces, 400 small repositories and one ref listing
per push, on a shared 32-core host at load averages of 90–235. CPU time is from async-profiler over 20 s before the
drain, without the JIT compiler's threads.

Comparing consecutive runs failed: the same storage code took 3.4, 4.2 and 5.6 ms of CPU per push, depending on the
host's load. CPU variants therefore ran side by side in one cluster, one per gateway or namespace.

## Reads

| Option | Result |
|---|---|
| Leader leases | Rejected: safety would depend on clocks and process pauses |
| Followers sync on a separate thread | Not tried: MicroRaft acknowledges in the handler that appends |
| A direct call that asks the voters for their terms | Chosen; see [replication](../docs/replication.md#writes-and-reads) |

Median latencies at 600 pushes/s. The host's load varied, so compare each listing with the push of the same run.

| ReadIndex | Listing / push without a drain, ms | During the drain, ms | Ratio during the drain |
|---|---|---|---|
| Append requests | 5.2 / 14.6 | 200 / 438 | 0.46 |
| Append requests | 9.0 / 22.3 | 866 / 2,097 | 0.41 |
| Append requests | 32.1 / 74.2 | 2,128 / 5,145 | 0.41 |
| Term queries | 3.6 / 18.9 | 28.6 / 215 | 0.13 |
| Term queries, and the delayed commit index below | 2.0 / 8.8 | 9.8 / 73.9 | 0.13 |

Only the last of these runs met the benchmark's 2 s limit for pushes. The effect on CPU time was smaller than the
variation between runs. A read still waits for the leader's apply thread.

Safety depends on three details:

- MicroRaft sends a new commit index to the followers within the task that advances it. If it were published to readers
  only after that task, a follower could apply an entry above the read index. It is published before each message.
- Terms are read from the log store, which has a new term before the vote is sent. The published status can be older.
- A response counts only for the round that caused its request.

## CPU with a thread per request

Five gateways in one cluster, each at about 240 pushes/s:

| Gateway | CPU per push and listing | Of that, scheduler and pollers | Decision |
|---|---|---|---|
| JDK's default poller, 32 carriers | 3.73 ms | 0.98 ms | |
| `jdk.pollerMode=1` | 3.18 ms (−15%) | 0.52 ms | Chosen, for every process |
| The same with 8 carriers | 3.12 ms | 0.52 ms | Rejected: 2% less CPU, and a lower limit on throughput |
| The same with 4 carriers | 3.08 ms | 0.50 ms | Rejected likewise: 3% less CPU; 8% less at 100 pushes/s |
| Jetty's platform threads | 2.86 ms | Not applicable | Rejected: each held or slow request would occupy a platform thread |

In a cluster overloaded by 900 pushes/s per gateway, 4 carriers used 18% less CPU than 32. That comparison has not been
repeated on a quiet host.

Two suspected costs were small, and the code is unchanged:

| Suspected cost | Measurement |
|---|---|
| Append requests that carry only the commit index | Delaying them up to 10 ms, for the next entries to replace them, saved 1% of the Raft threads' CPU time at 100 pushes/s per namespace and 3% at 600, which is within the noise |
| Pings before a pooled connection is reused | 1.4% of the gateways' samples over a whole run. The ping keeps a stale connection from causing an unknown outcome |

## Overload

The five-gateway run, 1,200 pushes/s at a load average near 175, failed during its drain: 12% of the pushes were
acknowledged within 2 s. The collapse was later reproduced without a drain, and had three causes: a connection and a
thread per waiting call, spool files, and page faults. [multiplexing.md](multiplexing.md) covers the first two, which
also took small requests off virtual threads, and [jvm-flags.md](jvm-flags.md) the third.

## The cost of metrics

Recording one histogram value took 0.16 to 0.18 µs of CPU in a single-threaded loop on a shared machine. A push with its
advertisement records three.
