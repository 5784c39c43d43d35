# What held the small moves of a full-size drain

## Problem

At full size (37,374 resources, 59 destinations with 3 cores) half of the small moves took the first 40 to 47 s, while no machine was saturated. The target of 30 s needs 1,400 a second from the start.
Every row is **one run** on 72 virtual machines, with 2,000 instead of 34,800 empty repositories on each destination. The runs had different machines, and other changes lie between their commits.

| Commit: what it had | Last switch; empty, s | CPU time, s | What bound it |
|---|---|---|---|
| `1167ec42` | 55; 77 | 3,168 | The destinations' processors (70% busy, a third of it compilation) and their [heaps' expansions](jvm-flags.md); the source leader's queue for processors |
| A window of at least 32 moves for each destination, no queue for processors; a flight recording | 84; 185 | 3,578 | **The source's clients waited up to 16 s.** 1,800 moves began within 3 s. The recording itself took 1.3 of the leader's cores, and one member lost 45% of its processor time |
| `97065216`: the changes of the next table down to the stolen time, and [eager compilation](eager-compilation.md) | 51; 66 | 1,874 | The source's limit for its clients until second 40; then the leader's deletions, at 1,150 a second |

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| The processors' queue | A source leader's work waited there for 1,600 thread-seconds in 35 s at half of its cores. Its minimum of half a core allowed a destination 1,000 operations a second, so it protected none | Disk work no longer waits there. The queue remains for long computations |
| A sparse volume was truncated in steps of its size | 63 admissions for each of 1,500 volumes with 64 KiB, against 110,000 for all other work | Only allocated blocks count |
| The leader learned from its first answer that a destination can multiplex | All read-backs of a destination's first run opened a TLS connection each: 16% of the leader's samples in 20 s | The coordinator states it in `Reclaim` |
| Up to 1,000 resources counted as busy in each second, and each left alone | The first 20 s had 40–180 moves a second | Below one request a second they go first, but in runs. At most 128 moves of 1–16 MiB run at once |
| The window took a destination's pacing for a shared queue | By reading: a run of 32 takes 0.5 s at a destination's initial limit, and the target was 0.3 s | The base duration is at least 10 ms for each destination |
| Stolen processor time passed for a saturated disk | The member above held its writes at 100 a second for 30 s, and 37,000 deletions waited for it | The target delay rises by 40 ms times the stolen fraction |
| Every probe interval had a probe | 6% of a destination's samples on one host | Seven of eight intervals without work have none |
| Each old copy took three calls to the source's leader and one from it | During the deletions the leader used 4.2 cores, and a follower 2.6 | Batches of calls, in which each copy keeps its guard. A large copy, or one that has moved on, gets its own call |
| Deletion took two thirds of the clients' limit, and went first | By the limit's own costs: 37 of 52 GiB on a follower | Checks of old copies wait like large transfers there, so the clients leave sooner |

None of these was timed by itself at full size.

## Wrong guesses

- **That a minimum window for each destination was safe** because the storage nodes protect their clients. They meter disk work, but not commands, handshakes or threads. That code is not in the history; it was one `max` in `DrainWindow`.
- **That the processors' queue was the main limit.** Without it the clients' limit held the same work.
