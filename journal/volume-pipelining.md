# Several commits of one volume in flight

## Problem

In `busy-volumes` the p99 of volume writes rose from 51 to 594 ms during a drain, and to 13–15 s on machines that lost processor time. Per-second histograms showed medians of 140–420 ms while pushes had 60–120.
Each client has a queue of depth 8 and offers 125 requests a second, so its queue grows without bound once a request takes 64 ms. A write took two commits, the one in flight and its own,
after up to 10 ms of gathering in the gateway, and each commit also waited for the leader's own sync. The writers' throttle was not examined as a cause.

## Design

| Part | Why |
|---|---|
| The leader decides a batch on top of up to 7 uncommitted ones | A write then takes one commit |
| Each such `Write` has a random id and names that of its predecessor; the record keeps the latest | Another leader's entry can reach the same version with other content, and the digest would then be wrong on every replica |
| After any failure, the queue empties before it continues | An entry with an unknown outcome may still apply, and its replay on top of its successor would apply it twice |
| The gateway sends half of a deep queue at a time, and waits at most 1 ms | One half is received and decided while the other commits |
| Only [write-back](volume-write-back.md) waits for the member's own log | Any two syncs commit a write, so a stall of the leader's disk delays nothing |

Rejected without building them: naming the predecessor's request id, which another leader can commit in another batch; and proposing only within one term, whose safety would rest on the leader's bookkeeping instead of a guard.

| Gateway policy at depth 32 (one cluster each, two jobs, on a shared host) | Writes/s |
|---|---|
| One batch of 32, without pipelining | 4,911, 5,324 |
| At once, up to three in flight | 6,678, 6,151 |
| Batches of 8 | 6,859, 6,549 |
| **Batches of 16** | 7,600, 8,418 |

## In a drain

`busy-volumes` on separate machines, one run each, on different machines. The builds also differ in their schedulers and compilation.

| Commit | Stolen | Volume writes, p50; p99 in ms, before → during | The source's pushes, p99 |
|---|---|---|---|
| `3140f04e` | 4% | 17 → 31; 51 → 594 | 74 → 194 |
| `8125d71e` | 4% | 9 → 12; **36 → 111** | 66 → 133 |

**The target of 55 ms is missed.** Volume writes no longer fare worse than pushes, so what remains is the latency of commits beside moves, on destinations with a thread waiting for a processor 30% of the time.
One stall of a second coincided with a destination's loss of 6.5 s of processor time; without those three seconds the p99 is 80 ms.

## Beside qemu-nbd

`bench/volume-peers.sh`, three alternating runs on a dedicated 32-core virtual machine, whose host disturbed the second and third. Three members share its one disk; `qemu-nbd` has one copy, with `--cache writethrough`.
"After" is the predecessor of `de177545`, which read gaps of 16 KiB. It also compiles its code earlier.

| | Before (`52035c3d`) | After | `qemu-nbd` |
|---|---|---|---|
| 4 KiB writes/s, depth 32, first job | 5,420, 3,849, 3,751 | 7,337, 4,073, 5,365 | 2,797, 3,142, 2,981 |
| The same, later job | 7,055, 5,891, 4,095 | 9,311, 5,043, 7,599 | 2,535, 3,538, 3,534 |
| Depth 1 | 557, 120, 272 | 585, 282, 420 | 2,202, 2,369, 1,932 |
| 4 KiB reads/s, depth 32 | 16,816, 9,127, 14,253 | 15,153, 8,307, 8,386 | 34,202, 32,846, 21,126 |
| Depth 1 | 1,802, 1,154, 1,403 | 1,744, 823, 1,464 | 4,779, 5,544, 5,291 |
| Sequential writes, MiB/s | 99, 151, 119 | 248, 156, 215 | 368, 311, 750 |
| Sequential reads, MiB/s | 785, 800, 610 | 926, 846, 698 | 919, 1,053, 1,022 |
| `qemu-img convert` of 512 MiB, s | 4.2, 3.6, 5.4 | 3.8, 4.3, 4.3 | 2.4, 1.5, 1.3 |
| `qemu-img compare`, s | 2.1, 1.9, 2.1 | 2.1, 2.5, 2.0 | 1.5, 0.8, 0.8 |
| `convert -n` of an almost empty 100 GiB, s | 5.8, 6.3, 5.8 | 2.4, 2.8, 2.8 | 1.9, 1.8, 1.3 |

A later series was undisturbed, but had no `qemu-nbd`:

| | Before (`52035c3d`) | After (`c5c5fbc3`) |
|---|---|---|
| 4 KiB writes/s, depth 32, first job | 4,995, 4,967, 5,769 | 7,752, 7,156, 7,152 |
| Depth 1 | 477, 447, 474 | 693, 678, 641 |
| 4 KiB reads/s, depth 32, directly after the writes | 16,541, 17,652, 20,360 | 14,733, 13,668, 14,261 |
| The same, 4 s after that job | 19,567, 20,976, 21,593 | 21,926, 20,555, 21,329 |
| Depth 1 | 1,729, 1,727, 1,720 | 1,767, 1,856, 1,731 |
| Sequential writes, MiB/s | 100, 195, 208 | 272, 275, 257 |
| `qemu-img convert`; `compare`, s | 4.5, 3.4, 3.3; 2.1, 1.9, 2.0 | 3.4, 3.4, 3.4; 1.8, 1.9, 1.9 |

What stands in the way:

- **Depth 32 is 2.2 times from the same hops in C** (15,600 at the least), against a target of 1.5. Depth 1 is within 1.3 times of their 700–850. Those were measured on another, busier host; [on the same one both gaps are larger](volume-peers.md). The profile is flat: no method has 2% at depth 1, where a write costs the gateway 0.6 ms and the leader 1.1 ms of CPU time.
  Completing the commit and the reply on the thread that receives the acknowledgement was not built.
- **Short reads are a fifth slower directly after a burst of writes,** while the idle volume is written back, and equal afterwards.
- **Long requests at depth 1** now read and hash their groups in parallel, **with no gain shown** for `qemu-img`. In a trace of one read of 2 MiB, the disk and the hashes took 2.4 ms, and the transfer to the gateway 4 ms,
  before the first byte left for the client. The gateway receives a whole reply first, so that it can repeat a read whose node fails.

## Sessions in 0.4.0

A gateway opens a new session when the client arrives from another gateway, and before any I/O that follows a write with an unknown outcome.
Writes of earlier sessions then fail. The unknown write is sent again until its hold timeout. For that to be safe, a write waits for the overlapping ones in flight; a trim of whole chunks does not wait for another.
A handshake opens no session if its client has closed the connection, or has been unreachable for 4 s.
