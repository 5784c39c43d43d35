# The cost of a push at a namespace's usual rate

## Problem

A destination's processors are a drain's busiest resource, and a production namespace has only 67 pushes a second. A push cost 6.2 ms of CPU time at 100 a second and 2.35 ms at 1,000,
against targets of 3 and 1.3 ms. At the low rate it made 43 context switches, each on cold caches, and nothing was batched.

## Method

`bench/push-cost.py` counts one gateway and the three members of one namespace, after a minute of load. For the separate changes, an earlier form of that script ran the variants at the same time
on a shared host (load average 30–340), so only the figures of one row are comparable. Each row is one run, in ms per push, without compilation. All figures are measured.

| Change | Without | With | Kept |
|---|---|---|---|
| A. No replay of the start-up cache's profiles | 5.37 | 4.74 | As B |
| A, and optimization after 1,000 calls instead of 5,000 | 5.37; 6.81 | 4.48; 5.75 | As B |
| The first-tier compiler only | 6.81 | 8.58 | No |
| C. A deferral of 40 ms with hedging, and a running total of the receipts' memory | 5.85 | 5.08 | Yes |
| B. On top of C: replay without its profiling delays, and the lower threshold | 5.08 | 4.17 | Yes |
| On top of C: no replay, and the lower threshold | 5.08 | 4.19 | No; B also keeps the early compilation |

### The start-up cache kept hot code slow

JDK 25 delays the profiling of a method that the cache's training ran only a few times: by a factor of 250 in its second tier. That is 50,000 calls, or over eight minutes at 100 pushes a second.
Earlier runs at thousands of pushes a second passed that point within their warm-up, which is why [they found no difference](jvm-flags.md#options).
B's cost in a drain had been the reason not to adopt it. In one simultaneous pair of drains of 4,000 repositories, at a load average of 450, the servers used about 390 core-seconds with it and 440 without.

### The deferral batched nothing

Pushes were 10 ms apart and the deferral lasted 5 ms, so each push cost both followers a sync, a second message with the commit index, and a wake-up of the apply thread. A longer deferral alone has two costs:

| Cost | Answer | Rejected |
|---|---|---|
| A commit waits for the deferral if the faster follower stalls | The proposer sends the entry to the other follower after twice the mean commit time, within 3–8 ms. It waits anyway, so there is no timer | A timer for each entry, which is the wake-up that was to be saved |
| A restore, an inspection or a read on a follower waits for the latest entry | The follower asks the leader for it (`CommitRequest`), as does a handover | A short deferral for all but clients' writes. Those calls wait for the leader's applied index, which is usually a client's write |

Where commits take over 8 ms, every entry is hedged, and only the announcements are batched. Below feature level 4 a follower cannot ask, and waits up to 60 ms.

### Smaller changes

None was timed by itself.

- Two tasks of each storage node scanned every copy: for the receipts' memory, and for filled volumes. The second was 5% of a destination's Java samples in a full-size drain.
- A directory member scanned every group's position for each node's call, which was 6% of its Java samples.
- Heartbeats, term queries and reads use an idle connection without a ping. The exchange of positions keeps its ping, because a restarted directory collects positions for only 1.2 s.

## Result

Three alternating runs on a dedicated machine with 32 cores, beside two other benchmarks; its host was contended during the first pair. Compilation is included.
The later build also has every other change of that period, such as the reflog, which took 0.04 ms in a profile at 1,000 a second.

| | `ff5981f7` | Now |
|---|---|---|
| CPU ms per push at 100/s | 7.46, 5.96, 6.11 | 5.87, 4.67, 3.91 |
| Context switches; disk flushes | 45–47; 2.7–2.8 | 34–38; 2.2–2.3 |
| Push p50 / p99 in ms, the last pair | 5.9 / 20.3 | 4.8 / 17.2 |
| CPU ms per push at 1,000/s | 2.74, 2.16, 2.31 | 2.74, 2.76, 2.02 |
| KiB written per push at 100/s; at 1,000/s | 71; 48–68 | 69; 53–87 |

At 1,000 a second the figures depend on whether a checkpoint falls into the 30 s, and no gain is shown. **Both targets are missed.**

## What stands in the way

The profile is flat, and a third of it is the kernel's. Of 4.2 ms at 100 pushes a second, the gateway has 1.1, the leader 1.8 and both followers 1.2. Periodic tasks are 0.55 ms of those.

| Option | Why it was not built |
|---|---|
| Apply and reply on the thread that receives the acknowledgement | Two of the leader's 15 switches, about 0.15 ms (estimated), for a second way to apply entries |
| A minimum interval between entries | It gained 12% at 1,000 a second for 1.4 ms of latency, and cannot gain at 100 |
| Multiplexed calls to the directory | A handler thread replaces the ping's wake-up, and older members need a fallback |
| Payload files from 64 KiB, so that large pushes are written once | A payload makes a move repeat its restore, and throttles the repository's writers |

Each byte is written to the log and to a pack on three members, so six bytes per byte is this design's floor. The rest is padding, the file system's journal, and the zero-filling of segments until the first truncation.

**Thin packs are still completed on the leader,** so a small edit of a large file sends the whole file to each member. Neither alternative was built:

- Completing the pack when its entry is applied makes each follower read the base from its disk, and keep it in memory until the flush. For the usual small bases that costs more than it saves.
- Completing it at the flush needs thin packs in every reader: fetches, walks, merges and their proofs. A flush would also depend on older packs being intact.

Packs on disk are never thin, so both save disk writes only for a file that is edited several times between two flushes.

### A second look

A later profile at 100 pushes a second (one run on a shared host, in ms per push) again had no single cost to remove:

| Threads | Gateway | Leader | Both followers |
|---|---|---|---|
| HTTP, RPC and validation | 1.11 | 0.96 | |
| The advertisement and its term query | | 0.22 | 0.22 |
| Raft and the log | | 0.46 | 0.56 |
| Applying | | 0.24 | 0.20 |
| Periodic tasks and other virtual threads | 0.12 | 0.21 | 0.42 |

The periodic tasks are the only part that a push does not need. Their own code is half of their time, and [aligning them or giving them platform threads](idle-cost.md) had gained nothing. Without any of them a push would still cost over 4 ms on that host.
The rest is two HTTP requests and four round trips between nodes, each on a sleeping thread.

Thin packs were not built either. A completed pack above 1 MiB is a payload, which each member writes once and links. Completing it on each member would save its transfer,
but write the same bytes, compress the base three times instead of once, and make the redo of an entry depend on that member's older packs.

### A third look

One run at each rate on a shared host, in ms per push without compilation: 4.5 at 100 pushes a second, and about 2.4 at 1,000 (by sampling). **Both targets are still missed.**
At 1,000 a second, a fifth of the samples are the kernel's context switches and wake-ups. No Java method has 1%.

One cost did grow: three tasks of a storage node read every open store each second, at about 7 µs of cache misses for each. The benchmark's 1,000 repositories hid that, and a production namespace keeps 8,192 open.
They now examine the recently used replicas, and the others every tenth run at most (`RecentUseFilter`). With 8,000 repositories at 100 pushes a second, in two simultaneous pairs on a shared host:

| ms per push | Before | Now |
|---|---|---|
| Periodic tasks of the three members | 1.48, 1.51 | 0.95, 0.93 |
| All, without compilation | 5.75, 5.87 | 5.12, 5.29 |

The cost is that a compaction after a checkpoint can begin 10 s later on a node with over 1,280 open replicas. A [checkpoint](scale-runs.md#what-was-late) also grows with the namespace.

## Thin packs

They were considered once more, with real histories, and **not built**. Each of the last 500 first-parent commits was packed as git would push it (measured):

| Mean KiB per push | Thin | Completed | Pushes that only their bases take above 1 MiB | Bytes of bases that were pushed in the last 3 minutes |
|---|---|---|---|---|
| django | 4.1 | 50 | 1 | 8% |
| redis | 5.6 | 132 | 5 | 1% |
| git | 6.8 | 160 | 4 | 23% |

The generated pushes have no deltas, so the figures above omit this cost. Such packs were pushed one after the other to a new cluster, which still zero-filled its segments, on a shared host (two rounds each):

| For each push | 400 commits of redis | 40 edits of 500 bytes in a text file of 3 MB |
|---|---|---|
| KiB received; written by three members, with the flush | 5.9; 892 and 770 | 0.8; 2,093 and 2,147 |
| Median latency, ms | 15, 14 | 62, 65 |
| The leader's CPU time, ms: all; compressing bases; hashing with collision detection; inflating | 15; 4.4; 2.1; 1.5 | 64; 22; 14; 8 |

A thin pack in the log would save over 90% of a push's bytes on the network and in the log. At those histories' own pace, the flush would still write 77–99% of the bases, so the disks would be spared about half. What stands in the way:

- **Each member would have to complete the pack.** Inflating, verifying and compressing the bases takes about 6 ms for redis, which the followers do not spend now. Processors are a destination's scarcest resource.
  Copying the stored chain instead avoids that, but needs another merger and another proof.
- **A flush would depend on older packs.** Today a damaged pack never stops a checkpoint, and each logged push is whole by itself. The flush would need a path that repairs the replica first.
- **Every reader of unflushed packs** assumes that a delta's base is in the same pack: fetches, walks, the reachability index, snapshots and repacks.

Copying a base that is stored whole, instead of compressing it again, would save up to a fifth of the leader's time (estimated) without any of that. It was not built, because the base of an often edited file is a delta.

## Large pushes

Keepalives already reach git while a push waits. `ValidationQueue` now runs one validation per two cores in each size class. One queue for all sizes would hold a 5 MiB push behind one of 10 GiB,
and preemption would need the preempted push's memory. Eight simultaneous pushes of 24 MiB of git/git, on 4 cores of a shared host, three alternating runs:

| | Sharing the processors | In turn |
|---|---|---|
| First; last to finish, s | 30–32; 31–34 | 8–10; 30–33 |
| Mean, s | 32.3, 33.1, 30.1 | 19.4, 21.7, 19.5 |
| p99 of small pushes beside them, ms | 67, 43, 52 | 46, 37, 29 |
