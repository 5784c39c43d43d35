# A neighbour's latency beside many refs

## Problem

On a quiet host with 32 cores, `bench isolation` missed the p99 target of 250 ms beside two loads: 284 ms for pushes and 282 ms for
writes beside `REF_PUSHES`, and 915 and 1,150 ms beside `REF_DRAIN`. The other loads were under 130 ms. **That host was not measured again.**
Everything below ran on 14 cores of a shared host with one disk.

The runs logged each request above 100 ms, beside a process that timed its own syncs and sampled the CPU and disk counters.
Three also had JFR in every process, the load generator included.

| Suspect | Evidence |
|---|---|
| **Writeback that `syncfs` starts** | Each restore left 49 MB of dirty pages in an unlinked spool, and the 32 pushes are spooled too. A burst of flushes switches a node to `syncfs`, which writes all of that without the scheduler: 1.7 GB in one second, in both loads. One round took 1.5 s. The separate process's syncs took up to 820 ms in the worst drain |
| **Unmetered parsing** | 32 threads in the gateway and 32 in the leader parsed commands. The gateway's are virtual, like those of NBD, and are not preempted. Reads from the page cache took 30–37 ms |
| **A processor rate that did not limit** | Slices spent 0.4–1.1 of their CPU time in the run queue, against a target of 0.2, because the controller adds the jitter to its target. Four pushes had raised the rate to 11–17 cores of the 14 |
| **The load generator** | One of its collections took 204 ms at the start of `REF_PUSHES`, while the cores were idle or in the kernel. The p99 of that load is about the fifth slowest request, and such a pause delays four |
| Collections in the nodes | 20% of the leader's time in `REF_PUSHES`, but none took more than 84 ms during either load, and none in the first run was a full one |
| The apply thread, memory reservations | The examined slow requests waited for neither |

## Changes

| Change | Its own gain |
|---|---|
| A restore receives the refs into the file that becomes `packed-refs`, synced by the MiB (`6d7ab41b`) | Half the written bytes, and no dirty spool; see the next table |
| `packed-refs` is parsed as bytes, and updates are coalesced by sorting (`24e63c7b`) | See the next table. The sort's gain for a push is within the noise |
| The processor rate ignores jitter (`bd7a7831`) | One drain at load average 16: p50 of 12 and 10 ms, p99 of 44 and 65 ms, in 25 s. Without, at 21 and with JFR: 23 and 20 ms, 112 and 186 ms, in 26 s |
| That rate rises only while 60% of it is used, instead of 30% (same commit) | Not measured alone |
| Commands above 1 MiB are parsed in slices, also on virtual threads; an opening starts with short slices (`321da995`) | Not measured alone |
| `syncfs` begins only when the fsyncs of a busy period have cost as much as the host's dirty data (`7f9961ed`) | Not measured alone. With it, the separate process had no sync above 30 ms at the start of `REF_PUSHES` in the four partial runs below; without, 66–152 ms in all three. One full run with it still had 190 ms |
| The generator touches its heap at its start (`affacf9e`). Its requests are unchanged | Its longest pause fell from 322–330 to 21 ms. The old servers still miss the target with it (†) |

One store of 500,000 refs in one process, on tmpfs. CPU time is the range over three alternating processes of the median of five repetitions.

| Operation | `6aa7ae2e` | One file per restore | And parsing as bytes |
|---|---|---|---|
| Snapshot and restore: CPU; allocated; written | 907–1,252 ms; 1,753 MB; 98 MB | 685–908 ms; 1,366 MB; 49 MB | 766–851 ms; 1,219 MB; 49 MB |
| Open | 259–325 ms; 485 MB | 308–363 ms; 485 MB | 211–310 ms; 342 MB |
| Verify | 186–245 ms; 382 MB | 205–213 ms; 382 MB | 139–160 ms; 240 MB |
| The push that creates the refs | 2.0–2.7 s | 1.9–2.4 s | 1.6–2.2 s |

## Runs

Each cell has the push p99 and the write p99 in ms, then the load's time and the load average. First, only these two loads:

| Code | `REF_PUSHES` | `REF_DRAIN` |
|---|---|---|
| `6aa7ae2e`, with JFR | 296, 364; 29 s; 32 | 177, 201; 41 s; 44 |
| `6aa7ae2e` | 262, 251; 23 s; 10 | 100, 135; 34 s; 18 |
| `6aa7ae2e` | 261, 278; 22 s; 9 | 69, 93; 31 s; 22 |
| `24e63c7b`, with JFR | 112, 135; 23 s; 12 | 112, 186; 26 s; 21 |
| `24e63c7b`, beside fault tests on the same disk | 212, 145; 20 s; 15 | **1,656, 2,378**; 37 s; 35 |
| `24e63c7b`, ignoring jitter | 220, 179; 18 s; 7 | 44, 65; 25 s; 16 |
| `affacf9e`, with JFR | 107, 96; 22 s; 26 | |

In the fifth row the device completed only 50–110 MB/s for three seconds, with idle cores, and the separate process's syncs took up to 700 ms.

Then all loads, in the order of the rows. The drain now also moves the repositories of the other loads.

| Code | `REF_PUSHES` | `REF_DRAIN` | 200 clones |
|---|---|---|---|
| `6aa7ae2e` | 195, 239; 18 s; 23 | 270, 245; 29 s; 33 | 10 s |
| `affacf9e` | 188, 192; 32 s; 93 | 192, 222; 44 s; 113 | 18 s |
| `6aa7ae2e` † | 259, 279; 21 s; 69 | 610, 614; 39 s; 72 | 15 s |
| `affacf9e` | 106, 93; 22 s; 22 | 208, 120; 27 s; 28 | 10 s |
| `affacf9e` | 186, 157; 21 s; 18 | 136, 105; 37 s; 54 | 11 s |
| `6aa7ae2e` † | 219, 264; 23 s; 72 | 630, 656; 39 s; 89 | 12 s |

## Wrong guesses and costs

- **That the minimum processor rate was too high for six nodes on one host.** The logged rates were two to nine times that minimum. They reach it only now.
- **That an unlinked spool costs the disk nothing**, which is why [its syncs were deleted](processor-queue.md#other-limiters).
- Metered work now yields more on a saturated host, so clones and large pushes may take longer there, as at the load average of 93.
- With more than 64 MiB of dirty data, a drain begins with one fsync for each 256 KiB of the excess before it uses `syncfs`. A drain of small repositories was not measured with this.

## What remains

The slowest pushes of a drain are in its first seconds. In both traced drains they spanned a cutover, whose commits took 25–65 ms each on saturated
cores. A large push still writes its payload, its state record and `packed-refs` without the scheduler, and deciding and applying it is not metered.

## The figures of version 0.2.0

These are three runs of version 0.2.0, with the whole cluster on 14 cores of a 32-core AMD EPYC virtual machine. Other work shared its cores and its one disk (load average 12–113).

| Load | Time, s | Push p99, ms | Write p99, ms |
|---|---|---|---|
| None | | 17, 10, 37 | 15, 11, 46 |
| 200 clones of 300,000 objects | 10–18 | 42, 26, 65 | 45, 27, 44 |
| A push of 300,000 objects beside 100 stalled clones | 9–11 | 99, 168, 70 | 72, 168, 105 |
| A blob of 4 GiB | 46–51 | 89, 12, 43 | 76, 10, 39 |
| 32 pushes of 200,000 refs | 21–32 | 188, 106, 186 | 192, 93, 157 |
| 80 listings of 500,000 refs | 12–14 | 48, 43, 146 | 48, 39, 124 |
| A drain of forty such repositories under pushes | 27–44 | 192, 208, 136 | 222, 120, 105 |

The slowest request took 408 ms, in the drain, which also moves the neighbour. Other processes that saturate the disk are outside this isolation:
one such drain gave a p99 of 2.4 s.
