# The start, the order and the tail of a drain

## Problem

In the [hard cases](drain-cases.md) at `7b18fc8f`, the first move waited 20–97 s for the copies' sizes, the source of the full-size case sent under 80 MiB/s for 12 s,
and two moves to one namespace took 100 s of a drain of 112 s. Behind 400 Mbit/s the largest move, of 1 GiB, took 98 s of 103 s.

## Sizes

| Option | Assessment |
|---|---|
| Start without sizes | The largest resource may start last, and placement cannot check the space |
| A size in each record | Every write would have to determine it, which replicas of a repository do differently |
| Each member adds the sizes that it knows to its checkpoint (chosen) | A replica that changes later is opened by the replay. A wrong size misorders a move; the destination checks its space again |

Data of earlier versions has no sizes until something opens it. The request reads unknown ones for 300 ms, or for 2 s if they decide whether the drain fits, and extrapolates the rest.
The drain queues all known sizes first. A dry run still reads every one.

## Why the bytes started late

By reading, three limits were coupled:

- Busy resources of 1–3 MiB held the half of the window that large moves may have, so no larger one started. Moves from 16 MiB now need no room in that window.
- The busy resources are known before the listing, and filled the byte window. In one overloaded run the two largest resources then queued for 18 and 42 s. Up to half a window of the largest now start regardless.
- The byte window followed the rate, and a move counts for at most 64 MiB. It could therefore grow only while each move ran at over 32 MiB/s, and eight moves used 8 of 59 destinations.

| Signal for more large moves | Assessment |
|---|---|
| Whether the total rate rose | The noise of a few seconds exceeds the gain of one more move |
| The bottleneck in the members' reports | It is 2–4 s old, and a drain may take 30 s |
| The receivers' response times | They include the round trip |
| The time for which pieces wait at the source (chosen) | The coordinator asks each member four times a second. The window grows by a quarter while most wait under 50 ms, up to 128 MiB per destination |

**Wrong at first: timing the sending too.** A slow destination blocks its sockets, so at the end of a drain the source would have seemed busy exactly when a move should be relocated.

**Not built: a third lane for moves of 1–64 MiB.** At 750 moves a second even those of 2 MiB fill the links, so their late start costs nothing once the byte window is full.
Idle resources of up to 448 KiB leave in runs to one destination. A run starts only when a quarter of the window is free; otherwise each move that ends would start a run of one.
The order on the disk is not used: identifiers are random, and a replica's inodes already fill most of a block.

## Shares

Restores share a queue in proportion to their windows of pieces. A window's target is 1.5 times its fastest piece, so a move that starts behind a queue takes that for its round trip.
The largest moves start first, see an empty queue, and were pushed down to two pieces by all later ones.

| Option | Assessment |
|---|---|
| The coordinator names the critical moves, and the source sends their pieces first | It helps only on the source's uplink, and starves moves whose writers must be outrun |
| A minimum window of a 32nd of the remaining pieces, at most 8 (chosen) | No messages, and it holds in every queue, the destination's included. A higher bound would lengthen the queue for busy resources |

A window now exceeds 32 pieces only while a piece takes less than twice the fastest one. Below 48, a pack's piece is again requested only when the second chunk before it is complete, so a restart loses at most two chunks.

## Placement

A destination's backlog is multiplied by the worst of these, each at most 16, and by the requests that the drain has already sent to it:

| Evidence | Known |
|---|---|
| Its slowest member's log latency, beyond twice the typical one and 5 ms | Before the first move |
| A member left out of recent verifications | After the first small moves |
| The rate of its transfers in progress | After 2 s |
| The durations of its finished moves, as before | After a move |

A test found that the first sample had set the reference, so a slow destination that reported first never seemed slow. The reference now starts as the mean.
Among equal machines, placement can shield a busy repository from incoming moves, but cannot give it more processors.

## Relocation

After 5 s, a move is aborted and repeated elsewhere if it would need twice as long as both that repetition and the rest of the drain. A resource is relocated once, the bytes reported at these decisions stay under a tenth of the drain's,
and nothing is relocated while the source is busy or the operator limits the bandwidth. The directory counts no attempt.
Copying to two destinations at once would lose no time, but a copy has one pin and a resource one open move.

## Round trips

Counted by reading, for a move of a few MiB whose source is distant: `Pin`, the source's state, the snapshot, one for each window of pieces (4, 8, 16, …), a volume's last delta, the changes, `Seal` and `Retire`; 7 or 8 in all.
Three of them take a pooled connection, which is pinged after 100 ms of idleness or needs about four more. A new bulk stream needs about six, once.
Only the changes and `Seal` delay writers.

**Not built:** sending those three on the bulk streams, which would save 75–300 ms of each move at 25 ms and nothing of a drain that has other moves to run;
and relaying more than 16,384 refs, sums and last deltas, for the reasons in [bulk streams](bulk-streams.md#round-trips).

## Measurements

`bench/fleet/one-host.sh --case X-short` at `048e18ad`, 1 GiB in 102 resources, on an otherwise idle virtual machine with 32 cores. Each row is one measured run; all were valid.
No earlier version ran beside them, and **no change was timed by itself.** The nodes had just started, and used about 100 CPU s/GiB.

| Case | Last switch, s | Empty, s | Sent per byte, with the clients' | Moves to `ns-2`, `ns-3`, `ns-4` | Relocations |
|---|---|---|---|---|---|
| `uncapped` | 14.1 | 14.7 | 1.22 | 42, 39, 22 | 1 |
| `distant` | 14.7 | 15.9 | 1.15 | 37, 35, 30 | 0 |
| `distant` | 11.9 | 13.4 | 1.14 | 28, 26, 48 | 0 |
| `slow-member`, in `ns-2` | 14.3 | 14.4 | 1.43 | 15, 39, 54 | 6 |
| `slow-member` | 14.0 | **47.4** | 1.22 | 17, 42, 45 | 2 |
| `slow-links` | 24.6 | 25.4 | 1.26 | 44, 29, 29 | 0 |

At full size, on 72 machines at `7e29e025` (one invalid run), half of the moves of 1–64 MiB had switched after 20 s, against 56 s at `7b18fc8f`, and the last from 64 MiB after 43 s, against 62 s. Those versions differ in much else.

## What remains

[Later changes](stragglers.md#what-the-drain-learns) address the first two, and [a check after the start](single-checks.md#after-a-restart) the last.

- **A slow member can still delay the end.** The largest move began after 0.4 s, went to its namespace, and was deleted 34 s after its switch. A move reports its fastest member, so it was not relocated.
  It should report its slowest one, and the first large moves should wait for the first verifications.
- **Relocation costs bytes, and fired without a slow machine.** Rates during the nodes' compilation are poor evidence, and a move sends more until its abort. Three runs were above the bound of 1.15 with relocations, and one without.
  The estimate of the rest of a drain also ignores its small moves. Whether any of these relocations shortened its drain is unknown.
- **`slow-links-short` reached 57% of the links.** Its largest move still ran throughout, and ended 7.5 s after 90% of the others. The 79% behind 400 Mbit/s on separate machines predates these changes.
- A source reads 1.6–2.1 bytes per byte under traffic, because each member rereads every volume that has no stamp.
