# What held the small moves of a full-size drain

## Problem

At full size (37,374 resources, 59 destinations with 3 cores) half of the small moves took the first 40 to 47 s, while no machine was saturated. The target of 30 s needs 1,400 a second from the start.
Every row is **one run** on about 72 virtual machines, with 2,000 instead of 34,800 empty repositories on each destination. The runs had different machines, and other changes lie between their commits. A commit is the landed form of the one that ran.

| Commit: what it had | Last switch; empty, s | CPU time, s | What bound it |
|---|---|---|---|
| `1167ec42` | 55; 77 | 3,168 | The destinations' processors (70% busy, a third of it compilation) and their [heaps' expansions](jvm-flags.md); the source leader's queue for processors |
| A window of at least 32 moves for each destination, no queue for processors; a flight recording | 84; 185 | 3,578 | **The source's clients waited up to 16 s.** 1,800 moves began within 3 s. The recording itself took 1.3 of the leader's cores, and one member lost 45% of its processor time |
| `97065216`: the changes of the next table down to the stolen time, and [eager compilation](eager-compilation.md) | 51; 66 | 1,874 | The source's limit for its clients until second 40; then the leader's deletions, at 1,150 a second |
| `46a04922`: all of the next table | All but two at 33, the last at 47; **49, valid** | 1,517 | The clients' limit until second 30. Then a move of 1 GiB, and the deletion of about 33,000 copies at 2,000 a second |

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
| Linux runs one rename between directories at a time, and that into quarantine reads the replica's directory | By reading, and a leader whose 32 checks were all in flight with idle processors | The directory is read before the rename |
| Deletion took two thirds of the clients' limit, and went first | By the limit's own costs: 37 of 52 GiB on a follower | Checks of old copies wait like large transfers there, so the clients leave sooner |

None of these was timed by itself at full size.

In the last run the source's push p99 went from 99 to 119 ms, and the others' from 107 to 141. Small moves ran at about 1,700 a second from the ninth second on.

## What stands in the way

- **Moves and deletion now run one after the other,** for 31 and 18 s. Overlapping them needs the source's clients to tolerate more work, or a cheaper deletion:
  a member spends 2.6 ms on each small copy, over half of it in the kernel, with a quarter each in the check and the unlink (one run on a busy host, with cached metadata).
  Fewer files and directories in a replica would cut both.
- **The first 9 s** start under 400 moves a second, because the window and the clients' limit both start small.
- **A large move's pieces wait a second longer than small work** in the clients' limit, so the largest took 45 s. It would be the tail even with faster deletions.
- **Back-to-back sweeps** compare every record with the directory, which took about a quarter of the samples of the directory and the coordinator at full size.
- Not examined: why the clients' limit worsened [`slow-disk-short`](client-latency.md), the log's unmetered preallocation, never-flushed repositories, and a tiny volume's cost by itself.

## Wrong guesses

- **That a minimum window for each destination was safe** because the storage nodes protect their clients. They meter disk work, but not commands, handshakes or threads. That code is not in the history; it was one `max` in `DrainWindow`.
- **That the processors' queue was the main limit.** Without it the clients' limit held the same work.
