# Volumes beside qemu-nbd and the same hops in C

Earlier comparisons with C came from another, busier host. `bench/volume-peers.sh` now runs all three, and has patterns to which nothing was tuned.

## Measurements

The servers of `f3aa414a` on a dedicated 32-core virtual machine, alternating with the peers, in jobs of 2 s on new clusters without TLS. **Three members share one disk**; `qemu-nbd` has one copy, with `--cache writethrough`.
The C program has a gateway, a leader and two followers that sync their logs. It keeps no image, and hashes nothing.
The host disturbed the last figure of each cell, and the second of C: mover's third run lost 410 s of processor time, and timed out.

| | mover | `qemu-nbd` | C |
|---|---|---|---|
| 4 KiB writes/s, depth 1 | 539, 629, 75 | 2,902, 2,806, 1,422 | 1,889, 704, 1,460 |
| Depth 32 | 6,833, 7,193, 1,473 | 3,455, 3,831, 1,759 | 30,398, 5,310, 17,751 |
| Depth 32, later, with an evicted image | 7,407, 9,242, 1,931 | 3,289, 3,666, 2,018 | |
| Disk operations for each of those writes and member | 1.31, 1.25, 1.33 | 2.96, 2.86, 2.85 | |
| Bytes read and written per byte | 11.6, 5.7, 9.5 | 1.1 | |
| 4 KiB reads/s, depth 1 | 1,634, 1,655, 263 | 6,406, 6,370, 2,961 | |
| Depth 32, directly after the writes | 10,306, 15,037, 1,869 | 36,231, 34,571, 14,805 | |
| Sequential writes, MiB/s | 120, 254, 67 | 928, 985, 563 | |
| Sequential reads, MiB/s | 695, 929, 200 | 1,347, 1,358, 762 | |
| `convert -n` of 512 MiB, s | 4.1, 3.3, 8.8 | 1.2, 1.4, 1.8 | |
| `convert -n` of an almost empty 100 GiB, s | 2.1, 2.1, none | 1.3, 2.2, 1.9 | |
| **New patterns** | | | |
| 70% reads of 4–256 KiB, Zipf, depth 8, per second | 4,260, 4,661, 944 | 16,286, 15,512, 6,528 | |
| 512-byte writes/s, depth 16 | 4,770, 4,980, 1,437 | 3,239, 4,583, 2,291 | |
| 16 KiB writes/s, each with a flush | 480, 482, 100 | 2,249, 2,017, 1,053 | |
| 128 KiB reads at depth 2, MiB/s | 178, 166, 35 | 909, 623, 427 | |
| An ext4 image of `/usr/share` (680 MiB) from qcow2, s | 6.2, 4.9, 10.1 | 1.2, 2.4, 2.2 | |
| The same, out to a raw file, s | 1.7, 2.4, 2.4 | 1.0, 1.2, 1.4 | |

**Small writes are 3 times from C at depth 1 and 4.2 times at depth 32, against targets of 1.3 and 1.5.** The earlier claim that depth 1 met its target rested on C's figures from the busier host.
**The target of one disk operation is missed** for [scattered writes](volume-write-back.md#disk-operations).

## The worst gap: single requests

Long writes are near this disk's limit: three logs and three images make 254 MiB/s into 1.5 GiB/s. The other gaps of 4 to 5 times are all the latency of one request.

**A wrong guess** was that 128 KiB reads wait for the device, and need read-ahead. A direct read takes 0.1 ms of their 1.4. The gateway used 0.54 ms of CPU time for each, as much as the leader, and a third of that in the kernel's
scheduler: a virtual thread that waits for a socket needs the poller and then a carrier.

A temporary switch alternated the variants in one warm cluster on a shared host, in jobs of 0.5 s. Each figure is the median ratio of 6 or 10 pairs, with a noise of about 0.1.

| Variant | 4 KiB reads, depth 1; 32 | 128 KiB reads | 2 MiB reads | 4 KiB writes, depth 1; 32 |
|---|---|---|---|---|
| **Calls to storage on up to 64 platform threads** | 1.31 and 1.17; 1.10 | 1.10 and 1.03 | 0.95 | 1.14; 0.95 |
| A long read's thread writes its reply | 1.04 | 1.05 | | 1.02; 0.94 |
| Connections keep their large buffers | 1.03 | 1.05 | | 1.05; 0.95 |

Only the first is kept. **It narrows the gap for short requests, and does not close it; for 128 KiB reads no gain is shown.**

## What stands in the way

- **A read has six hops against two**: the client, the gateway, the leader and a follower's confirmation, and back. `qemu-nbd` takes 0.16 ms, and mover 0.5.
- **Write-back, at depth 32.** In one cluster on the shared host, writes to 8 MiB, which need almost none, reached 9,270 and then 15,500 a second, and writes to 512 MiB then 8,800. A follower used 20–33 µs for each of the former, and up to 86 for the latter.
  C writes no image, and here three write-backs share a disk with the logs. The warm commit path alone is about twice from C.
- **Processor time, at depth 1.** A write costs the gateway 0.45 ms, the leader 0.79 and each follower 0.24, in a flat profile. C's whole write takes 0.53 ms.
  Completing the commit and the reply on the thread that receives the acknowledgement is still not built.
