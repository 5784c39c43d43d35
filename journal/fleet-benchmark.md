# A benchmark that measures bytes

`bench drain` put every replica on one disk and generated packs without deltas. It could not show that each source member
sends the whole namespace, that a drain fills the links that clients share, or what verifying a real pack costs.
[The manual](../docs/benchmark.md#the-fleet-benchmark) has the method that replaced it for the main number.

## Commit 006c4ee on `fleet`

All figures are measured: 872 resources, 11.3 GiB. No run was valid, and none lost a write (about a million were read back in each).
A pair of p99 values is before / during the drain.

| Set-up | Empty after | Roofline | Sent per byte | Push p99, ms | Volume p99, ms | Cutover p99, ms | Source cores | Failed attempts |
|---|---|---|---|---|---|---|---|---|
| One host, 400 Mbit/s | 366 s | 23% of 137 MiB/s | 3.19 | 15 / 207 | 16 / 5,607 | 162 | 1.2 | 0 |
| | 367 s | 23% | 3.18 | 144 / 486 | 49 / 18,563 | 71 | 1.2 | 0 |
| 19 machines, uncapped | 45.6 s | 18% of 1,422 MiB/s | 3.28 | 235 / 5,358 | 95 / 8,987 | 873 | 4.4 | 0 |
| | 46.1 s | 18% of 1,382 | 3.28 | 220 / 7,684 | 61 / 13,959 | 569 | 5.2 | 729 |
| | 42.9 s | 20% of 1,374 | 3.31 | 143 / 8,348 | 53 / 7,504 | 883 | 5.1 | 0 |
| 19 machines, 1 Gbit/s | 111 s | 29% of 357 MiB/s | 3.15 | 291 / 32,326 | 80 / 74,711 | 3,326 | 2.4 | 12,449 |
| | 128 s | 25% | 3.25 | 394 / 28,230 | 542 / 83,558 | 35,727 | 2.7 | 19,251 |
| | 124 s | 26% | 3.21 | 667 / 26,313 | 351 / 73,073 | 37,627 | 2.5 | 15,982 |

| Peer, once each | One host | Uncapped | 1 Gbit/s |
|---|---|---|---|
| `rsync-direct` | 254 s (33%) | 34.1 s (24%) | 104 s (31%) |
| `rsync-relayed` | 95.1 s (89%) | 44.9 s (18%) | 60.2 s (54%) |

- **One host:** a 32-core VM that ran nothing else, 1,000 pushes/s. In the second run its processors waited 2,854 s in all for the
  hypervisor, against 8,002 s used, which may explain that run's reference latencies.
- **Machines:** VMs on shared hosts, joined by a user-space tunnel with a round trip of at least 3 ms; 4,000 pushes/s. Three sources, six
  destinations and three clients had 8 cores each, four gateways 6, and three directory hosts 2. Processor speeds may differ by a factor of two.
- The sampled failed attempts are connections that a gateway closed. Stalled pushes had taken the gateways to their limit of 10,000 connections.
- `rsync-relayed` is far below the roofline on the machines, and uncapped even slower than `rsync-direct`. The cause was not
  investigated. It forwards a batch only after receiving and syncing all of it, so the 1 GiB files may form a tail. It is a weak peer there.

Single runs of `fleet-small` on a shared host. Its load average was 15 at the start of the first and 79–96 for the others, so only their rates mean anything:

| Variant | Empty after | Roofline | Sent per byte |
|---|---|---|---|
| 400 Mbit/s | 67.5 s | 23% | 3.23 |
| One member at 100 Mbit/s | 178 s | 12% | 3.58 |
| One member dead | Not within 30 s of the last switch, which took 116 s | 20% of two links, to that switch | 3.24 |

[The first baseline](baseline.md) cannot run this benchmark: it has neither TLS nor `cluster configure`.

## Decisions

**The bytes moved come from the disk.** The first version divided by the drain's `movedBytes`. In a congested run that count was a quarter above
the size of the files, and the report claimed 32% of the roofline and 2.62 bytes sent per byte, for a build that sends three copies. The size before the
traffic omits what clients write meanwhile, 2–4% by the other runs' counts, so it errs against the product. The tables above are recomputed with it.

**The disks decide when the source is empty.** Each member samples its own directories. That needs no remote execution, does not
depend on what the API calls empty, and still has an answer when a member is dead.

**One script for both set-ups.** `machine.sh` synchronizes through marker files on an rsync daemon, which the peers need anyway. `one-host.sh`
only supplies network namespaces. They are inside a PID namespace, so SIGKILL of the script left no process, although it left the data.

**Packs are generated with reverse deltas.** The monorepo generator writes each version as a delta against the older one, the worst order for a reader
that starts at the refs, and not what git writes. `DeltaPackGenerator` makes edits of equal length, so the reverse delta is known without a search.
A pack of git/git's size took 46 s on one core of a busy host. That is too slow to repeat for the object ids, so the import saves a manifest.

**Templates.** The import of `fleet` took 160 s on one host and 270 s on the machines, where the source's leader was the busy node. Copying a template takes 45 s.
Hard links from the template would be faster, but would share the page cache between members and make deletion free.

**rsync needs compression for volumes.** It sends holes as zeros even with `--sparse`, so the peers use LZ4.
`--files-from` against an rsync 3.5.0 daemon reported every file as vanished; listing the sources as arguments works.
