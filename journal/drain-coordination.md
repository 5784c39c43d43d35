# Reclaim as a stream, adaptive windows, and busy resources first

At full size `3544b871` took 169 s for 37,372 resources with no machine busy: 320 moves and 220 deletions a second, where 30 s need about 2,000 of each.
Figures are measured in **single runs**. The target is **not reached**; the last section says what stands in the way. This replaces the windows of [drain-window.md](drain-window.md).

## Changes

| Problem | Change |
|---|---|
| An old copy waited 33 s for a sweep, whose 128 threads served all namespaces in one queue | The drain's coordinator runs the sweep's procedure for each copy when its retention ends. Lanes per namespace and size class (1,024, 128 and 32) give one current namespace a quarter |
| A sweep on another coordinator would repeat those checks | It waits while the drain's old copies become fewer, and takes over after 1 s without progress |
| Each call in progress had a connection, a handshake and a thread | Steps and small change feeds are multiplexed. Each keeps its own reply |
| The window grew by a quarter per round, after a timed slow start | It grows by up to 2× while the medians of small moves' durations, of `Pin` and of `Stage` stay below 1.5 times their base plus a margin (250 ms; 10 ms) |
| Eight large moves, whatever the rate | Outstanding bytes follow the rate of the last 2 s, and a move counts only what it has left |
| Placement saw one drain, and no speed | The backlog includes all open moves, whose size the directory records, times the destination's measured slowness |
| Order by size alone, after two complete listings | The leader reports decaying request rates. Busy resources start first, and then each page of the source's listing |

## Gains

A dedicated 32-core virtual machine, `bench drain --tls --workload small-repositories --push-rate 1600`. Its sweeps run back to back, so the stream has no waiting to remove there.
Times are the pushes offered during the drain divided by their rate. Each row adds to the one before. Push p99 was 15–19 ms without a drain, and 97 ms in the fifth row.

| Build | Time that vCPUs waited for the host, s | Until empty, s | Push p99, ms |
|---|---|---|---|
| `bdfc196d` | 455 | Unfinished when the run's 200 s, set-up included, had passed | |
| Multiplexed steps | 2 | 68 | 83 |
| The stream | 4 | 83 | 79 |
| The windows, from 24 moves, and the order | 3 | 51 | 181 |
| The scheduler of `fa236498`, and other changes | 477 | 98, invalid | 3,818 |
| A commit margin of 60 ms | 280 | 77 | 432 |

Only the rows without stolen time can be compared, so multiplexing has no time of its own. The stream by itself was no gain; the windows were, at the price of clients' latency.
For 8,000 repositories of 4 KiB without traffic, the coordinators' CPU time per resource fell from 4.0–4.4 to 2.5–3.0 ms.
With 200,228 empty resources (one replica, tmpfs, a busy host), the first move began 0.5 s after the request instead of 6.5 s.
Eight drains of six volumes, with sweeps back to back, each read 3.03 bytes per byte on the destination; in an earlier set of four, one read 4.04, for an unknown reason.
Two drains into a destination with space for one of their volumes had both failed; now one moves and the other waits.

## Wrong guesses

- **That a small window protects a slow source.** On 3,000 IOPS a commit took 70 ms whatever the drain did. The window stayed at 24, which is 45 moves a second, where `3544b871` made 300.
  At full size it needed 25 s for the first 1,150 moves, and then swung between 230 and 940 with the noise. The minimum is now 96, and only a second slow round shrinks it. That change has not been timed.
- **That the base can be measured whenever the size is at its minimum.** The first such round consists of moves that began under a large window, and gave a base five times too high in a model.
- **That batches of commands would save much.** The log already combines commands into entries. Dispatch is 0.45 of the 4.4 ms that the source's leader spends on a tiny repository, and checking and unlinking are 1.9.
  With 59 destinations, each gets too few commands for a batch. The directory applies a move in 0.3 ms. Not built.
- **That only a resource with a sixteenth of the remaining bytes can be the tail.** Under skewed traffic most repositories count as busy, so idle ones of 27–260 MiB started last and took 10–21 s each.
  Those above a 128th now share half of the byte window. That change has not been timed.
- **That 1,024 reclaims at once are harmless.** Up to 290 threads of each source member then waited for the file system's lock for renames between directories.

## What stands in the way

At full size, `fa236498` (15% stolen time) began its first move after 1 s, switched half, 90% and all after 63, 100 and 141 s, and was empty after about 190 s.

- **The source's writes.** Each member issued 27 writes and 12 discards per copy, and deleted 260–280 copies a second. The old copies waited 50 s in their lane.
- **Small restores.** A small move took 0.58 s, three quarters of it in the transfer, which waits for two `syncfs` rounds.
- **Two large moves** took 111 and 134 s on destinations with stolen processor time. They began before any speed was known, and nothing restarts a slow move elsewhere.
- A handover of the source's leadership repeats the checks in progress. One run of eight volumes therefore read each twice.
- On 3,000 IOPS with a cold cache, two runs began their first move after 20 and 97 s. The start lists every size unless the destinations have space for the source's whole disk; whether that was the cause is not established.
- A leader that has restarted knows a size only by opening the replica, so the listing reads every cold copy, in the background.

## The rules in 0.4.0

A coordinator that has not reached a working namespace for about 25 s leaves its work to those that reach it.

- **Plans.** `drain start NS...` closes all of its namespaces or none. It runs them in order, one for each available destination, more while the sources are the limit, and 16 at most. `--max-bandwidth` is divided among them; `--concurrency` applies to each.
- **Window.** With `--window`, moves start only between those UTC times, by the coordinator's clock. Moves that have started finish.
- **Space.** A drain is refused unless it fits beside what other drains and moves have yet to copy, and each of its moves reserves its size. The dry run's time is scaled by the speed of the latest unlimited drains.
- **Order.** Busy resources go first, by requests per byte; those whose writes a full source holds start at once. Others go largest first, beside the small ones, which leave in runs of up to 64. Up to four moves that may end last get priority, and others avoid their hosts.
- **Concurrency.** It starts with three moves, or one for every four destinations, reaches 24 within 3 s, and adds more while the moves barely slow down: up to `--concurrency` (2,048), and 256 per destination. Large moves are added until the source is busy.
- **Speed.** It uses the disk and network capacity that [clients leave](../docs/architecture.md#background-work). `--max-bandwidth` is a
  ceiling on the bytes per second read from all source members together.
- **Destinations** follow [placement](../docs/directory.md#placement), restricted by `--to`. One that is slow, has a slow member or is busy gets fewer, and one of an earlier release is the last resort. A move that would end the drain twice as late as its repetition elsewhere is aborted, which counts as no attempt.

A copy has fallen behind if the source grows by more than is copied for 10 s, or a pass fails to halve the remainder.
After 5 s of such passes, each one limits the resource's writers to half the copy rate or half their previous limit, down to 64 KiB/s.
