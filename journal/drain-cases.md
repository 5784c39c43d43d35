# The hard cases of a drain

## Questions, written before the runs

One host has one disk and one set of processors, and the [first table](drain-time.md) measured only those. These need separate machines:

1. How far is version 0.3.0 from the limit with slow disks, many small resources, uncapped links, 25 ms, busy volumes or one slow member,
   once the source's latencies are counted apart and its metadata is cold? (17 machines for each case)
2. What bounds the same cases, and the full-size one, after each large change? (17 and 72 machines)
3. Is the missed guard of the 400 Mbit/s links a regression, or an effect of the machines? (0.3.0 and `ff5981f7` on the same 16 machines)
4. Do the hard cases that have never run on separate machines work at all: a full source, 200,000 resources, silent failures during a drain? (16 machines each)
5. At full size, what holds the small moves while large ones run, and why was one client overloaded? With 59 destinations, how far is `uncapped` from the links and from rsync? (72 machines, with flight recordings)
6. Did the followers' batches make `busy-volumes`, `slow-disk` or the 400 Mbit/s links worse, and do the later changes to cutover, volume writes and the bulk path help? (two builds on the same 16 machines)
7. Do four drains at once take as long as one? (a machine for each of 12 source members)
8. Does a cluster of 100 namespaces and 20 million resources start, idle and restart, and how does push capacity grow from 6 to 60 namespaces? (about 110 machines; one host runs out of threads)
9. How far is the last code from 0.3.0 in each case on the same machines, and is the true full size valid? (16 to 22 machines for each pair, and 73)

## The machines

Unless stated, a case had 17 virtual machines: 3 sources with 8 cores, 6 destinations with 6, 3 gateways with 5, 3 directory hosts with 2 or 3, and 2 clients with 6.
They share their hosts with other tenants, differ in speed by up to a factor of two, and send through a user-space tunnel that uses their own cores.
Data was on ext4 without a journal (`storage.allowUnjournaled`), mounted with `discard`. The hypervisor imposed the disk limits and the delay (`--external-limits`).
Its 3,000 operations a second apply to reads, and separately to writes, flushes and discards together.
Every figure is measured, in **one run**, unless marked. No run lost an acknowledged write.

## The starting point: 0.3.0 (`3544b871`)

| | `uncapped` | `distant` | `busy-volumes` | `small-resources` |
|---|---|---|---|---|
| Resources; bytes | 873; 11.3 GiB | 873; 11.3 GiB | 333; 9.3 GiB | 36,501; 7.8 GiB |
| **Until empty** | **97.2 s** | **91.9 s** | **50.8 s, invalid** | **473 s, invalid** |
| Limit, calculated | 6.7 s: links | 12.1 s: links | 36.7 s: links | 119 s without the clients' share: 8 operations per copy, and the bytes |
| Started: half / 90% / all | 22 / 49 / 58 | 37 / 74 / 81 | 18 / 39 / 44 | 112 / 150 / 160 |
| Switched | 23 / 51 / 69 | 39 / 76 / 83 | 20 / 42 / 46 | 112 / 151 / 165 |
| Old copies deleted | 23 / 52 / 97 | 40 / 77 / 92 | 21 / 44 / 51 | 353 / 445 / 472 |
| Moves at once | 17 | 20 | 13 | 127 |
| Source's pushes, p99 before → during, ms | 212 → 235 | 138 → 221 | 56 → 591 | 33,817 → 15,950 |
| Its volume writes | 112 → 59 | 78 → 83 | **34 → 2,669** | 11,059 → 5,763 |
| Other namespaces' pushes | 139 → 409 | 174 → 339 | 53 → 323 | 8,192 → 8,782 |
| Cutover delay, p50 / p99, ms | 25 / 1,110 | 48 / 232 | 32 / 257 | 39 / 467 |
| Until 90% had switched, a source: cores; MiB/s sent; disk busy | 1.2; 83; 26% | 1.1; 64; 29% | 1.9; 87; 61% | 1.3; not recorded; at its limit of writes |
| A destination: cores; time with a thread waiting for one | 2.4; 40% | 2.1; 34% | 2.5; 42% | 1.6; 25% |
| Bytes read per byte: source; destinations | 1.6; 8.2 | 1.6; 8.2 | 4.0; 6.5 | Not recorded |
| CPU time stolen: mean; worst destination in the first minute | 11%; 46% | 13%; 56% | 9%; 7% | 11%; not examined |

Why the last were last:

- **`uncapped` and `distant`: one slow machine, and the scheduler's answer to it.** Both ran on the same machines, of which one destination lost half of its processor time.
  Its relays' uplink rates stayed at 4–30 MiB/s on an uncapped link, against 250–400 for their peers, so moves of 0.6–1 GiB through it took 51–79 s.
  In `uncapped`, the last deletion followed its switch by 28 s. Both rsync peers needed 63 s there, so six such destinations cannot take what three sources can send.
- **`busy-volumes`** ran near its limit, but at the clients' expense. With full links the p99 of a second's volume writes was 55–350 ms. It reached 1.4–3.9 s only
  in the last seconds, with a median of 20 ms, so a few volumes stalled. The cause was not found.
- **`small-resources`** was overloaded before the drain. For 55–105 s after its start, each member read about four blocks of every copy, unmetered, at the disk's limit.
  The drain request then took 45 s, and the sweep ended 308 s after the last switch. The sampler of the source failed in this run, so the time is by the API's count of copies.
- **`slow-member` did not finish.** Half of the moves had switched after 26 s, and all but one after 96 s. That one, of 1 GiB, had sent all its bytes and was still copying when the run was ended after 400 s.
  The machines lost 3–40% of their processor time.

## On the way to 0.4.0

These runs guided the changes. The first three predate the repair of the second eviction (see the mistakes), so their metadata was partly cached.

| Commit: what it had | Case | Result | What it showed |
|---|---|---|---|
| `0ada3c77`: one read-back, reclaim as a stream, an adaptive window | `small-resources`, ended after 250 s | 10,268 switched | **Slower than 0.3.0.** The source's disks were at their limit of writes, so flushes fell from 250 to 15 a second. The window took that for overload and shrank to 24 moves, although a commit's cost is shared by all its moves |
| `fa236498`: also bulk streams and the new scheduler | `small-resources`, ended after 465 s | 30,300 switched, 4,800 deleted | The request waited 97 s for the copies' sizes. Delays of 1–11 ms held the leader's uplink at 3–16 MiB/s. Every member made 2,150 writes a second throughout. The leader lost up to 54% of its processor time |
| The same, with a flight recording | `full-size` | Invalid. Switched 63 / 100 / 141 s, deleted 116 / 173 s | **11 unmodified copies were DIVERGED** ([the bug](bugs/reordered-walk-results-diverge-move.md) has the same message); the others were gone after about 190 s. One client lost 46% of its processor time and collapsed. A scan of all receipt logs took **57% of a destination's CPU samples** |
| `903e7d95`: a scheduler that tolerates noise | `uncapped`, with a flight recording | 58.8 s, invalid. Switched 10 / 28 / 53 s | The destinations were out of processor time (69% busy, 15% stolen), and push p99 rose from 654 to 1,924 ms. The source sent 420 MiB/s until 90% had switched, and then 180 |
| The same | `slow-member` | 67.9 s, valid. Switched 9 / 23 / 39 s | The slow member no longer holds a move. Its catch-up delayed the last deletion by 32 s |
| The same | `cost-volumes`, 11 machines, journaled loop devices | 7.05 bytes read per byte on the source, 6.15 on the destinations; 49 CPU s/GiB | Every check ran twice. The first guess was that the sweep and the drain did so at once; the log shows a handover of the source's leadership just after the last switch, and a new leader repeats the checks |
| The same | `cost-tiny-repositories`, 11 machines | 79 s and 32 ms each on journaled loop devices; 126 s and 40 ms on the machines' own file system | A source member made 6.0 reads and 1.7 writes per copy; without a journal and with `discard`, 9.5 reads, 5.0 writes and 10 discards. The moves were bound by the destinations' processors |

A wrong guess: that a switch makes the source write, because a member made 28 writes for each. Without traffic it makes under 2. The rest is probably the flushing of replicas that clients had written;
in the full-size profile, 38% of a source's waiting time was in the three `syncfs` rounds of such flushes.

The receipt scan looked up every copy twice a second, about 0.2 cores for each of 177 nodes, and was already in 0.3.0. Empty logs are now skipped. Its gain by itself was not measured.

## Full size

Commit `7b18fc8f`, `--case full-size` with git/git (0.3 GiB). 72 machines with 269 cores: 3 sources with 8, 59 destinations with 3, 4 gateways and 3 clients with 8, and 3 directory hosts with 4.
**It has the full count of resources, but 12.2 GiB and not terabytes, and it was invalid.** None of 1,627,090 writes was lost.
0.3.0 took 169 s and was valid, but on other machines, and without the busy repository, the clones, the volume reads, git/git and the cold metadata. So the two are not a controlled comparison.

| Question | Measured |
|---|---|
| Until the source was empty | **133.3 s** for 37,374 resources |
| Limit, calculated | **7.7 s**: 12.2 GiB at the uplinks' measured 1,637 MiB/s, less half of the clients' use. **The run took 17 times that.** It leaves out the disks' operations, whose highest rate was not measured |
| **Phase** | **Seconds until half / 90% / all had finished; the tail** |
| Moves: started | 28 / 49 / 57; 8 |
| Moves: switched | 29 / 50 / 62; 13 |
| The 35 moves from 64 MiB, with 6.8 GiB | 45 / 53 / 62; 9 |
| The 59 destinations: last switch | 57 / 58 / 62; 5 |
| Old copies deleted | 90 / 127 / 133; 7 |
| **Request** | **Median / p99 in ms, before → during** |
| Push: the source's; the others' | 38 / 271 → 74 / 1,163; 42 / 271 → 66 / 536 |
| Read: the source's; the others' | 29 / 281 → 50 / 4,948; 22 / 200 → 33 / 373 |
| Volume write | 17 / 134 → 32 / 667 |
| Cutover delay, 67 moves | 122 / 9,124. The second longest was 850 |
| **Until 90% had switched** | **Each source; each destination; each directory host** |
| Computing | 2.3 of 8 cores; 1.4 of 3, of which 0.3 compile; 1.6 of 4. Before the drain 1.3; 0.6; 0.3 |
| Sending | 69 MiB/s, 13% of the link; 8 MiB/s; 4 MiB/s |
| On disk | Busy 64%, with 1,800 reads, 4,600 writes and 1,300 discards a second; 19%; 5% |
| Time with a thread waiting for a processor; for the disk | 21%, 38%; 52%, 7%; 43%, 1% |
| Processor time stolen | 5%; 12%, and up to 49% over the whole drain; 18%. The gateways lost 32% |
| What moves waited for | 523 ran at once. One under 1 MiB took 0.6 s, and its old copy then waited 61 s (p99 86 s) |
| Why the last were last | They waited for others: the last deletions were of tiny copies that had switched 82 s before. The last switch was of 103 MiB, which started after 39 s and took 23 s |

What stands in the way:

- **Deletion.** About 28,000 copies were left at the last switch, and went at 400–500 a second. Each source's disk was then busy 76% of the time, with 4,300 discards and 2,800 writes a second, and the scheduler held nothing back.
  Over the drain a member made 5.7 reads, 12.3 writes and 11.3 discards for each copy. Without traffic, deletion ended 19 s after the last switch on a journaled file system without `discard`, and 71 s after it on this one (see above), so the next run should use the former.
- **Small moves** ran at about 750 a second, while the destinations' and the directory's processors were the busiest resources. The target of 30 s needs over 1,250.
- **The bytes start late.** Half of the moves of 1–64 MiB switched only after 56 s, and from 10 to 22 s the source sent under 80 MiB/s. Later it reached 350–730.
- **The busy repository made the run invalid.** It had 3,839 of the source's 3,841 late pushes and reads, mostly from 8 to 26 s. It was among the first to start moving, to a namespace on three-core hosts whose leadership moved at 12 s.
  Probably those could not serve its 300 reads a second beside the incoming moves; that was not examined. Nor was the one failed attempt, an `EOFException`.
- The 60 groups changed their leaders 16 times during the drain, 8 times by the balancer.

Before the drain a destination now used 0.6 cores, against 1.2 in the earlier full-size run. That fits the removed receipt scan, but that run also had a flight recording.

## Slow links and disks at `7b18fc8f`

These ran beside the full-size case, with only three destinations, on machines that lost more processor time than the earlier ones. **0.3.0 did not run on them**, so they neither show nor exclude a regression.

| | `fleet` behind 400 Mbit/s | `slow-disk` | `small-resources` |
|---|---|---|---|
| Machines; the source's disks | 13; their own | 14; journaled loop devices | 14; journaled loop devices |
| **Until empty** | **121.7 s, invalid**: 67% of the links, with 1.10 bytes sent per byte | **112.3 s, invalid** | Ended after 238 s with 26,269 copies left, which went at 265 a second: about 340 s, extrapolated |
| Limit, calculated | 83 s | 31 s | 119 s without the clients' share |
| Switched: half / 90% / all | 21 / 73 / 116 | 13 / 52 / 104 | All after 217 s |
| Old copies deleted | 24 / 74 / 122 | 20 / 87 / 112 | |
| The source's push p99; volume write p99, ms | 85 → 3,260; 48 → 6,554 | 308 → 1,990; 163 → 30,818 | Not recorded |
| Other namespaces' push p99, ms | 145 → 3,418 | 245 → 1,749 | |
| A destination until 90%: cores; time with a thread waiting for one | 2.5 of 6; 50% | 2.9 of 8; 46% | |
| Bytes read per byte: source; destinations | 1.75; 3.23 | 2.20; 4.03 | |
| Processor time stolen: mean; worst source | 17%; 48% | 23%; 49% | Sources under 12%; the first client up to 50% |
| Why the last were last | The two largest moves ran throughout, for 110–115 s. The member that lost half its processor time sent 27 of 48 MiB/s, the others 39 | Two moves of 0.6–0.7 GiB to one namespace took 100 s. The last 18 s sent about 40 MiB/s | The members made up to 3,000 writes a second, their limit |

In `slow-disk` the disks read at about half their limit, so the destinations set the pace. Pushes to other namespaces slowed as much as the source's in both finished runs:
**the scheduler does not protect clients on a destination that is short of processor time.** Volume latencies include the client's queue of depth 8, which grows once a request takes over 160 ms.

Not run on separate machines: `full-source`, `four-drains` and `many-resources`; and `distant` and `busy-volumes` after 0.3.0. `many-resources` and `cost-tiny-volumes` have never run, and `cost-blobs` not to its end.

## After batches, the faster deletion and the clients' limit

Each case had 16 machines: 3 sources and 6 destinations with 6 cores, 3 directory hosts with 2 or 3, and 2 gateways and 2 clients with 6. A throttled source had a journaled loop device without `discard`.
Each row is one run, and only the first two shared their machines. No read-back found a lost write.

| Commit | Case | Until empty; the limit | The source's push p99; volume write p99; others' push p99, ms | Stolen | Verdict |
|---|---|---|---|---|---|
| 0.3.0 | `fleet` behind 400 Mbit/s | 105.2; 88.5 s. 77.1% of the links, 1.16 sent per byte | 98 → 228; 52 → 99; 84 → 420 | 9% | Valid |
| `ff5981f7` | The same | 102.8; 88.8 s. 79.2%, 1.09 | 82 → 146; 41 → 84; 45 → 130 | 8% | Valid |
| `5152e847` | `slow-disk` | 57.3; 31.2 s | 378 → 325; 314 → 327; 97 → 413 | 5% | Valid |
| `5152e847` | `distant` | 45.3; 9.7 s | 112 → 398; 72 → 322; 53 → 420 | 5% | Valid |
| `5152e847` | `small-resources` | 161.6; 118 s without the clients' share | 42 → 3,666; 23 → 404; 43 → 606 | 4% | Invalid |
| `3140f04e` | `small-resources` | 150.6; 118 s | 348 → 154; 269 → 177; 140 → 193 | 4% | Valid |
| `3140f04e` | `busy-volumes` | 50.7; 34.8 s | 74 → 194; 51 → 594; 41 → 214 | 4% | Valid |
| `3140f04e` | 400 Mbit/s, with three silent partitions | 116.3; 88.9 s | 74 → 374; 37 → 280; 50 → 321 | 4% | Valid |
| `3140f04e` | `full-source-short` | 13.4 s | 15,491 → 6,402; 16,581 → 9,437; 138 → 237 | 3% | Invalid, as the source is full |

- **The missed guard was an effect of the machines,** not a regression: the first two rows answer question 3.
- **`slow-disk`** kept the source's disks at 108–111 of 125 MiB/s, but read 1.61 bytes per byte. Every member rereads each volume that it has never checked, which includes all freshly imported ones.
- **`distant`** was bound by the destinations' processors (76% busy, a thread waiting 65% of the time), at 45 CPU s/GiB under traffic. So it says little about the delay.
- **`small-resources` at `5152e847`:** the last switch came after 107 s, but deletion trailed by 65 s, because each member ran a checkpoint of about 5,000 written replicas at its disk's limit.
  At `3140f04e`, which postpones that, deletion trailed by 0.8 s. That run's p99 before the drain is too high to compare with, because the gateways then lost 28% of their processor time.
- **The partitions** lasted 5 s each and hit the source's leader, a destination's leader and a relay. No attempt failed, and the slowest writes took 820, 730 and 1,246 ms.
- **A full source** no longer affects the other namespaces' requests, all of which took under 0.5 s. Its busy volumes waited up to 9.9 s, against a target of 5.

### Full size at `7e29e025`

The 72 machines of [the earlier run](#full-size), but other instances, which lost 7% of their processor time. The sources had journaled loop devices without `discard`, so part of the gain over 133 s is the file system's.
Eight hosts made a flight recording.

| Question | Measured |
|---|---|
| Until the source was empty; the limit | **86.5 s**, invalid; 8.1 s on the links |
| Half / 90% / all had switched | 63 / 83 / 86 s. The moves from 64 MiB: 18 / 27 / 43 |
| Had been deleted | 64 / 85 / 86 s |
| p99 before → during, ms | The source's pushes 62 → 1,136; volume writes 33 → 1,368; the others' pushes 109 → 282 |
| Each source; each destination | 3.1 of 8 cores and 58 MiB/s sent; 1.0 of 3 cores |
| What moves waited for | The source leader's queue for processor time: 2,820 thread-seconds, against 62 for its disk, while 30% of its host was idle. The followers' queues were empty |

### 200,000 resources at `3140f04e`

202,001 resources with 2.7 GiB left in **492 s**, valid, with 4% stolen and no rise of any p99 (whose values before the drain were high: 231 ms for the source's pushes). Each cost 31.6 ms of CPU time.
The rate rose from 220 a second in the first minute to 640 in the last. The source's leader used 2.9 of 6 cores, while its background work waited for processor time 30–70% of the time.

### At `5d0b5a7d`, where followers send the batches

These ran at once, on machines that lost three times as much processor time as the ones above. So they neither show nor exclude a regression since `3140f04e`.

| Case | Until empty; the limit | The source's push p99; volume write p99; others' push p99, ms | Stolen | Verdict |
|---|---|---|---|---|
| `full-size` | **64.3**; 7.8 s | 15,417 → 4,338; 842 → 884; 22,200 → 5,394 | 11% | Invalid |
| `small-resources` | 185.5; 118 s | 173 → 401; 84 → 731; 60 → 432 | 15% | Valid |
| `busy-volumes` | 75.5; 34.8 s | 141 → 390; **171 → 13,173**; 80 → 508 | 15% | Invalid |
| `fleet` behind 400 Mbit/s | 137.2; 88.0 s. **59.6% of the links**, 1.14 sent per byte | 222 → 434; 134 → 561; 188 → 677 | 23% | Valid |
| `uncapped` | Its import failed | | | |

- **At full size, the first of three clients was overloaded before the drain.** It had all 19,678 late pushes of that time, and 16,118 of the 16,121 during the drain. The others' p99 went from about 200 to 630 ms.
  It used 4.5 cores against their 1.1 and 1.6. It lost 29% of its processor time, but another lost 48% and kept up, so the cause is not established.
- Half / 90% / all of the moves had switched after 47 / 59 / 64 s, and been deleted after 48 / 60 / 64 s. Those from 64 MiB had switched after 22 / 29 / 36 s.
  Until 90%, a source used 2.5 of 8 cores and sent 83 MiB/s, with its disk busy 53% of the time. A destination used 1.3 of 3 cores, 0.4 of them to compile, and had a thread waiting for a processor 47% of the time.
  The last moves were tiny, and had been queued for 64 s. **So the small moves are the limit:** half of them take the first 47 s, beside the large ones, and the rest run at about 1,050 a second.
- **The volume stalls in `busy-volumes` were not examined.** The same case was valid at `3140f04e`.
- **The import** failed with one push that timed out 12 s after the source's second change of leader within 25 s. One member had lost more processor time than it used.

What stands in the way, in order: the rate of small moves while large ones run; the cold destinations' compilation; the rereading of volumes without a stamp; and the clients' p99, which no case keeps within 1.25 times plus 10 ms
unless it was high before. The next comparison should alternate `ff5981f7` and the current commit on the same machines, for `slow-disk`, `busy-volumes` and the 400 Mbit/s links.

## After the cutover in two commits, the trained cache and batched deletion

Each row is one run on its own machines, so only large differences mean anything. No read-back found a lost write.
To save ten minutes, these full-size runs gave each destination 2,000 empty repositories instead of 34,800. From `6820341d` on, nodes had the start-up cache of `MOVER_STARTUP_CACHE=server`, which takes 2 to 5 minutes to train.

| Commit | Half / 90% / all switched; empty, s | Push p99 of the source; of the others, ms | CPU s | Stolen | What held it |
|---|---|---|---|---|---|
| `1167ec42` | 41 / 51 / 55; **76.8**, invalid | 107 → 1,435; 142 → 2,570 | 3,168 | 5% | Destinations 70% busy, a third of their JVMs' time compiling, with [pauses of up to 4.7 s](jvm-flags.md#expansion-on-busy-processors) |
| An attempt with at least 32 moves for each destination | 64 / 79 / 84; **185**, invalid | 78 → 7,410; 84 → 285 | 3,578 | 9% | The source's leader: a TLS handshake for each read-back, single moves of busy repositories, and the flight recording. A member's stolen time passed for a saturated disk |
| `6820341d` | 41 / 48 / 51; **65.8**, invalid | 76 → 311; 129 → 2,148 | 1,874 | 4% | The source's limit for its clients, two thirds of which went to deletion. All late requests were one client's, after the last switch |
| `ecc26530` | 23 / 31 / 47; **49.0**, valid | 99 → 119; 107 → 141 | 1,517 | 8% | One move of 1 GiB, and the deletion of small copies |

**The overloaded client** is the one that has the busy repository, which doubles its work. After a stall, or with 30% of its time stolen, its CPU use rose from 2.2 to 5.5 cores and stayed there until the backlog was gone.
That fits a new TLS connection for each waiting request, but it was not profiled. With four clients instead of three it did not recur.
**A mistake:** a flight recording with `settings=profile` took over a core of the source's leader, behind one lock. `perf` does not.

| Commit | Case | Until empty; the limit | p99 of the source's pushes; of volume writes, ms | Stolen | Note |
|---|---|---|---|---|---|
| `1167ec42` | `uncapped`, 59 destinations, 2,000 pushes/s | 36.8; 7.2 s, invalid | 63 → 239; 28 → 437 | 6% | 19% of the links. rsync took 30.0 s directly and 37.9 s relayed. The three largest moves ran at 17–40 MiB/s each |
| `0d2843d3` | `slow-member` | 76.8; 7.0 s | 1,351 → 286; 763 → 156 | 13% | Last switch after 47 s. No healthy run on these machines |
| `0d2843d3` | `busy-volumes` | 103.6; 37.5 s, invalid | 267 → 1,243; 273 → 15,286 | 17% | A destination with a member that lost 41% of its time got 59 of the moves. Its volumes' queues of depth 8 saturate above 64 ms a request |
| `8125d71e` | `busy-volumes` | 56.0; 34.5 s | 66 → 133; 36 → 111 | 4% | With write-back and pipelined commits. The source read 3.9 bytes per byte |
| `8125d71e` | `full-source-short` | 9.3 s | | 3% | The others' push p99 went from 65 to 111 ms. Volumes waited up to 7.5 s, against a target of 5 |
| `8125d71e` | 400 Mbit/s, 12 destinations | 108.6; 89.9 s | 87 → 140; 42 → 62 | 8% | 75.5% of the links, 1.12 sent per byte. Cutover delay 5.7 and 46.6 ms over 49 moves |
| `8125d71e` | `four-drains`, on the same machines | 101–112; 92.6 s | 74 → 259; 40 → 144 | 6% | At most 1.03 times the drain alone. Cutover delay 14.5 and 863 ms |

### At `976d6da5`

`slow-disk` took 54.1 s against a limit of 31.3, with 1.44 source reads per byte and 7% stolen. `distant` took 36.6 s against 13.5, with 9% stolen. Both were valid.

The full-size run had all 34,800 empty repositories in each destination, and 73 machines. **Its sources lost 30% of their processor time, and one of them 52%.**
It was already invalid before the drain, so it neither shows nor excludes that the larger directory or the later commits cost time.

| Question | Measured |
|---|---|
| Until the source was empty; the limit | **93.6 s, invalid**; 10.1 s on the links, one of which gave 69 MiB/s |
| Half / 90% / all had switched; had been deleted | 38 / 51 / 60 s; 70 / 88 / 94 s |
| Median / p99 in ms, before → during | The source's pushes 50 / 2,061 → 45 / 1,076; the others' 30 / 2,011 → 33 / 991. Cutover delay 26 / 205 |
| Each source, until 90% had switched | 2.4 of 8 cores and 92 MiB/s sent. Its disk was busy 72% of the time. A thread waited for a processor 33% of it, and for the disk 31% |
| Each destination | 0.8 of 3 cores, of which 0.1 compile; 15 MiB/s received; disk busy 13% |
| Why the last were last | Deletion needs all three members, and the slowest one's queue for disk reads was full. A small copy waited 30 s at the median |

What stands in the way, from the valid run at `ecc26530`: deletion, at about 2,000 copies a second after the moves; the largest move, which ran at 23 MiB/s beside the small ones; and the first 9 s of the slow start.
A larger window for the largest moves is written but untested (`6ddf9a3c`).

## Mistakes in the benchmark

- The first `busy-volumes` run gave the busy repository its full 100 clones a second. They take 30 MiB/s, and the leader had the link of 0.5 Gbit/s, so volume writes took 13 s before the drain. Cases with slow links now use a fifth.
- The disk limit first applied from the nodes' start, which measured the start-up scan above and warmed the metadata. It now applies when the disks are idle, after a second eviction. The `small-resources` column predates that.
- That second eviction at first ran while the nodes were still starting, because both starts of a run used one barrier.
- The disk's rate was measured on the largest replica files. With only tiny ones that gave 2 MiB/s, and a limit that flattered the drain. It now uses files of its own.
- Three of ten earlier imports ended in the generator's read timeout. An import now asks for the side band, on which the gateway sends keepalives. No import has failed since.
- The other shards took the closing of the source for the drain request, and so counted those 45 s as the time before the drain. The first shard now closes it explicitly.
- One loop offered the pushes of all namespaces, so a source that held 10,000 of them made the generator drop pushes to the others. That may explain earlier failures of other namespaces beside a full source.
  With separate loops, `full-source-short` on a loaded host had no failed push to the others, but their p99 was 8 s.
- A limit on the file system's own loop device counts each journal block before requests are merged, and lets metadata pass. So the limit is on a second device below it. That is by reading of the kernel's throttle; the two were not compared.
- A lone gateway with two cores never recovered from its cold start under 200 pushes and 1,200 volume writes a second, and one set of machines lost 60% of its processor time. Neither run is used.
