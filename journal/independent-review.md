# Review against specifications, libraries and the intended design

The product has its own pack reader, upload-pack, NBD server and Raft store, and its tests were written
with that code. A model that had written none of it read the code beside git's `shallow.c`, the NBD
specification's rules for TLS and disconnects, and the source of MicroRaft 0.9. Git's other formats, the rest
of NBD, JGit, RocksDB, Jetty and Linux's sync calls were checked from the model's knowledge of them and by
the runs below, not against their text.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| `--shallow-since` and `--shallow-exclude` named boundary commits that a shallow merge hides. The clone lacked them, and a later deepening fetch failed with `error in object: unshallow` | 26 of about 345 random histories; `FetchTest` | Name only commits that are reachable without passing the boundary |
| `--shallow-exclude=HEAD` was refused | `FetchTest` | Resolve HEAD |
| `NBD_CMD_DISC` closed TCP without the TLS shutdown that the specification requires | `NbdTlsFencingTest` | Send `close_notify` |
| Nothing bounded the inline packs applied during a checkpoint, which spreads its flushes over 20 s | [Below](#heap-use-during-a-checkpoint) | Backpressure in `UnflushedReplicas` |
| A state record that a killed process had written but not synced counted as durable after the restart. A checkpoint and then a power loss could lose it on that member | Reading only | One `syncfs` when a storage node starts |
| `syncfs` replaced fsync on any file system, but flushes nothing on most FUSE file systems | Reading only | Only on ext4, XFS, Btrfs and tmpfs |
| The unlink of a loose ref directly below `refs/` was not synced if the same flush then rewrote `packed-refs` | Reading only | Sync before the rewrite |
| Jetty does not limit connections by default, so idle clients could use every file descriptor | Reading only | `NetworkConnectionLimit` |
| A 48 KiB inline write to an unreachable peer could exceed the send buffer and block the Raft task | Reading only | 32 KiB |

### Random fetches

A script built histories with merges, several roots, skewed or equal commit times, submodule entries and tags
of tags. It pushed each one, then ran a clone and up to eight fetches with random shallow options and filters, using
git 2.39.5 or 2.56.0 and protocol version 0, 1 or 2.

The first oracle, git's own upload-pack, was a poor one. It has the same boundary fault, which is why the existing
comparison passed. It also left three clones shallow after `--unshallow`, and its `--deepen` changed in 2026. The second
oracle used invariants: no fetch fails, `git fsck` passes after each, and a last fetch of unlimited depth yields the
whole history. After the fixes, and after the gateway began to multiplex fetches, 300 of 300 histories passed.

Forty scripted cases with both clients found nothing more. They covered chunked bodies, atomic pushes, push
options, pushes from shallow and partial clones, submodules, fetches by object id and `git backfill`. Signed pushes,
`sparse:oid` and SHA-256 are refused, as documented.

Two suspicions were wrong. Under protocol version 0 a deepening fetch sometimes creates no ref for a tag, but the
pack does contain the tag. Git 2.56 fails some mirror pushes of unrelated history, and does so against its own
receive-pack too.

### Heap use during a checkpoint

With a 300 MiB heap, 2,000 repositories got a small push each, and then 900 others got 400 KB each. One run each:

| Version | Result |
|---|---|
| No bound | 525 pushes were acknowledged, and two of three members ended with `OutOfMemoryError` |
| The checkpoint stops spreading at a tenth of the heap, and the apply thread waits at a fifth | All 900 were acknowledged, in 12 s |

Two options were not built. Refusing writes at the leader would not protect a slower follower or a redo. A limit
in the log's `Checkpointer` would also stall volumes, whose changes do not stay on the heap.

### A clock fault that stopped every timer

In one fault run a restarted storage node never finished starting. Its process had loaded libfaketime for a
`CLOCK_RATE` fault. Started again in that environment, it hung in the sleep of at most 125 ms that precedes its first
`syncfs`. The harness was wrong: with `FAKETIME_FORCE_MONOTONIC_FIX=0`, libfaketime 0.9.10 lets no timed wait of
the JVM expire. Earlier `CLOCK_RATE` faults had therefore tested a node without timers, not one with a wrong clock rate.

| `FAKETIME_FORCE_MONOTONIC_FIX` | Real time of a JVM that waits 600 ms, at rate 0.3 | At rate 3 |
|---|---|---|
| 0 | Killed after 5 s | Killed after 5 s |
| 1, now used | 2.16 s | 0.36 s |

### MicroRaft

No mismatch with MicroRaft was found beyond those in [the Raft library](raft-library.md).

## Design

| Question | Finding |
|---|---|
| Can the safety argument be read in `protocol/` alone? | The guards could, but nothing combined them. The package comment now derives each promise and lists the duties of the other modules |
| Are fencing, moving and reclaiming written once? | Yes. The shared code tests the resource kind only to detach a volume that is closed, and to validate a new resource's spec |
| Does each file have one job? | `Replica` did not, and is now split. The module graph has no cycle |
| Is anything hand-written that a library does? | Mainly the pack code and the RPC layer; see [the repository layout](repository-layout.md) and [the request path](request-path.md) |

Three unused methods were deleted. These remain:

- The gateway's replay rules (`RoutedRequest`) and the destination's catch-up loop (`CatchUpRound`) are outside
  `protocol/`, so the simulator runs its own versions of them.
- Retry backoff is written three times (`GroupClient`, `HoldTimer`, `MoveDriver`), native calls are linked in two
  places (`NativeCalls`, `SystemCalls`), and pkt-lines have two writers (`PacketLines`, `PacketOutput`).
- `NbdClient` holds both the handshake and the transmission phase.
- No Java code reads `NodeHeartbeat.nbd_address`.
- An idle replica is flushed while its close excludes all requests, 16 replicas at a time. With shared `syncfs`
  rounds, that can delay a request to it by several rounds.
