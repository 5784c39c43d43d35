# The hard cases of a drain

## Questions, written before the runs

One host has one disk and one set of processors, and the [first table](drain-time.md) measured only those. These need separate machines:

1. How far is version 0.3.0 from the limit with slow disks, many small resources, uncapped links, 25 ms, busy volumes or one slow member,
   once the source's latencies are counted apart and its metadata is cold? (17 machines for each case)
2. What bounds the same cases, and the full-size one, after each large change? (17 and about 72 machines)

## The machines

Each case had 17 virtual machines: 3 sources with 8 cores, 6 destinations with 6, 3 gateways with 5, 3 directory hosts with 2 or 3, and 2 clients with 6.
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
