# A drain's concurrency follows the duration of its moves

The standard drain had been invalid since the coordinator's pacer and slow start were removed ([background-users.md](background-users.md#guards)).
Figures are measured on dedicated virtual machines with 32 cores at 4,000 pushes/s, from single runs unless stated. Their steal varied.

## The problem

Nearly all late pushes were due in the drain's first 12 s. Runnable threads rose from 35 to 170–210 and all threads from 2,300 to 7,900, and the worst
node paused for garbage collection 20–30% of the time. The kernel shares a saturated host equally between process sessions, and the gateways
fell from 3.7 to 2.3 cores. Later, the sweep reclaimed only 55–70 copies a second beside 12 idle cores.

A CPU profile at 1,000 pushes/s, on a loaded machine, gave the compilers 24% of the first 15 s, as at `006c4ee`. Heap growth took 15% of the destinations' other background time.

**Wrong guesses:** the coordinator's sweep threads, rescans included, used about 0.1% of the samples. No apply thread waited for a checkpoint, and no sample
showed a waiter for memory. Pushes that hung for 48 s on a shared machine were not reproduced on a dedicated one, and remain unexplained.

## Options

| Build | Steal, cores | Last switch; empty, s | Within 2 s | Push p99, ms |
|---|---|---|---|---|
| Before | 1–2 | 32; 53 | 89.6% | 5,755 |
| The old limits of checkpoints and early flushes | 0 | 43; 64 | 99.6% | 1,290 |
| 32 moves and 32 sweep procedures | 1–4 | 113; 115 | 100% | 338 |
| A. A window for small moves, 16 at least | 4–9 | 101; 102 | 94.3% | 5,280 |
| A, B (a batch of inspections runs concurrently) and C (one grant for 8 unlinks) | 1–3 | 62; 63 | 98.6% | 2,533 |
| A, B and C, with 24 large moves at most | 1–3 | 61; 67 | 100% | 425 |
| The same without C, and a target of 2× instead of 1.5× | 0–1 | 58; 70 | 100% | 426 |

The gains of single changes are mostly below the differences between runs. With B, the sweep reached 85–120 copies a second; without it, 75 was usual at best.
C showed no gain that can be separated. The fifth and sixth rows start identically, yet one stalled for 6 s, so a slow start was added.

**Chosen:** A, B and C, with a second window for large moves, a minimum of 24 for both, and a slow start from 1 large and 2 small moves that doubles every 1.5 s.
A window grows while the median move takes less than 1.5 times the lowest median. It measures that base again at its minimum, so a cluster that is slow for
another reason does not stay there. Four runs with a minimum of 16 exceeded their timeouts on a machine with 2–9 cores of steal, and gave no figures.

## Result

Three alternating pairs with default settings; all six were valid, without a failed push or a lost write. The new build includes the uplink's headroom and the window of pieces.

| Build | Drain time, s | Push p99, ms | Slowest push, ms |
|---|---|---|---|
| `006c4ee` | 48.7, 72.0, 88.8 | 1,505, 371, 445 | 2,249, 922, 1,065 |
| With the windows | 77.0, 86.6, 79.6 | 261, 529, 299 | 637, 1,483, 768 |

The median is 11% longer, and two runs exceed the guard's 79 s. The slow start was not measured by itself, nor were the windows on separate machines or with 36,500 tiny resources.

Two later sets of three alternating pairs, each on a dedicated machine, were worse:

| Build | Drain time, s | `006c4ee` beside it, s | Valid |
|---|---|---|---|
| `db1e7387` | 141.2 (with heavy steal), 83.7, 121.5 | 77.2, 65.8, 59.0 | Not the third: 99.56% within 2 s |
| `2ed6d570`: at least 64 small moves | 94.8, 90.2, 82.3 | 76.8, 67.8, 63.7 | All |

On the shared host, single runs gave the opposite order: 42.5 s and valid with 24 (`aa2b066b`), and, over an hour later, 121.4 s and invalid with 64 (90.5% within 2 s, and 17,738 of 487,102 pushes failed). So the minimum stays at 24:
the gain of 64 is not established, and its failure was the worse one. That commit is in main's history.

**Wrong guess:** that a replica's creation waits behind volumes in the disk queue. In thread dumps of a destination every 5 s, at most 5 restores waited for the scheduler, and 9–68 threads for `syncfs` rounds, of which
each restore needs two in sequence. A small move is therefore bound by latency, which 256 concurrent moves had hidden and a window of 24 does not. With 64, the last switch came after 61–74 s against 53–64 s,
and the sweep then took 16–21 s against 8–13 s. Storage nodes used 12.1 cores against 10.3. The check before each unlink and the tombstones on disk are new work there, but were not timed apart.
