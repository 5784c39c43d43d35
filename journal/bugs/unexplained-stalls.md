# unexplained-stalls

**Found by** the developers, who saw each once. A model tried to reproduce them on one host with 32 cores, at load averages of 90 to 190. Nothing was changed for them.

## Seeds 801 and 803

Both had [failed their recovery without CPU time](../fault-testing.md#two-starved-runs-at-20600e1). Each ran once with [its original options](../fault-runs.md#the-random-run) at `9180acda`, at normal priority.

| Seed | Faults | Acknowledged ref writes | Completed moves | Violations |
|---|---|---|---|---|
| 801 | 254, of all 24 kinds | 61,288 | 1,460 | 0 |
| 803 | 153 | 26,359 | 348 | 0 |

## Single stalls

Their logs were not kept, so no explanation is confirmed. They were not run again as such. The two runs above, which check that every move ends and every node recovers, did not show them.

| Stall | Later fix that fits |
|---|---|
| [Pushes hung for 48 s](../drain-window.md) in a drain, only on a shared machine | [Waits for other programs' unflushed data](start-waits-for-foreign-data.md) |
| [A volume move took 5 minutes](../test-suite-cost.md) | The count of reductions, described there; [a repeated delta](restore-repeats-cached-delta.md); the same waits |
| [A variant of `CommonFaultTest`](../independent-review.md) did not end in 150 s | None. That variant probably waited for the periodic flush, and was never committed |
| [A node did not listen for 5 minutes](../fault-testing.md#an-unexplained-start-that-never-listened) | The corrected clock rate fault, described there; the same waits, which delayed a start by 79 s. Seed 801 had four such faults |

## Listing COPYING moves after a large drain

The [busy directory leader](../scale.md) is explained, and is no stall. After a drain of 36,500 resources, a listing took 7 to 8 ms at the median, against 5 ms before it.
Twelve clients that listed without a delay used 3.9 ms of the leader's CPU time per request, against 0.3 ms for a state that no move had been in. That fits
the deleted index entries that RocksDB skips until a compaction. They completed 1,500 listings in 0.8 s, so the leader was busy because the benchmark's probes poll in a closed loop.
