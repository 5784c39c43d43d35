# Continuous reclaim, and the limiters that the scheduler replaced

At `006c4ee` each kind of background work had its own limit, and none of them knew of the others. A sweep worked on the copies that
it found at its start, so one large inspection delayed every copy that was retired after it.

## Reclaim

A running sweep lists the leftover copies every 25 ms or more, and starts a procedure for each at once (`2eb4df9`). A `sweep run` that arrives meanwhile
makes it search for all candidates again (`43ee5d3`), so purges and retries do not wait either. That call still returns only after the large
copy, which was eligible at its start. Concurrent sweeps in one coordinator were rejected: they would report one deletion twice.

Passes over a resource's bytes from the drain request to the deletion, with three replicas and no writes. They are counted in the code, not measured.

| Step | Packs: reads, CRC32C | Volume: reads, hashes |
|---|---|---|
| The source sends | 1, 0 | 1, 0 |
| Each receiver checks what arrives | 0, 3 | 0, 3 |
| Each new replica is read back | 3, 3 | 3, 3 |
| Each source member recomputes the digest | 0, 0: it covers only the refs | 3, 3 |
| The check before the unlink | 0, 0: it compares file stamps | 0, 0 |
| Total | 4, 6 | 7, 9 (`006c4ee`: 12, 9) |

The five reads were saved in the transfer. Each remaining pass is a safety rule, so reclaim had none to remove. If a flush changes an old copy's files
between the report and the unlink, that member reads it once more.

## Limiters

| Before | Now |
|---|---|
| `LatencyPacer`, the latencies that gateways and leaders reported to it, and the drain's slow start | Each inbound replica is charged 1 MiB (`e92e71a`) |
| A checkpoint made 100 flushes a second, or spread them over 20 s | 512 KiB each, ahead of transfers. Only one is queued at a time: the apply thread may wait for the checkpoint, and 256 queued flushes would take 8 s at the lowest rate |
| 8 early flushes of old copies a second | The periodic flush task, 512 KiB each, skipped once the sweep has reached the copy |
| The scrub slept after each replica, for 32 MiB/s on average | Its reads are metered, plus 512 KiB for each replica |

The fixed costs are estimates from [the device trace](drain-pacing.md#where-the-disks-time-goes). They were not tuned.
A small replica needs dozens of consecutive operations, each of which would wait for a whole FIFO of 1 MiB transfers. The queue is therefore
ordered by arrival plus a second per MiB. No change here was measured by itself.

## Imports and lagging followers

An import of 19 GB had timed out with 9.9 GB of payloads on one follower. That import was not repeated. The code had four gaps:

| Gap | Fix |
|---|---|
| The leader offered every payload to a follower, however far behind it was | The follower first applies all but the last 512 MiB of payloads |
| A follower fetched all missing payloads at once, so the one that it needed first got a small share | Eight at a time, in log order |
| Log retention counted entries' bytes, but not their payloads | 8 GiB of checkpointed payloads at most, by default |
| The gateway heard of no progress while a payload was replicated | Metered sending counts as progress |

Making the leader wait for the slowest follower was rejected: one slow disk would slow every large push. The leader's own copy of a push is not metered.

## Guards

**The standard drain regressed.** These are single runs on virtual machines with 32 cores; the last three shared one. No write was lost in those that finished.

| Build | Drain at 4,000 pushes/s; after the last switch | Pushes within 2 s | Push p50, p99 |
|---|---|---|---|
| `43ee5d3` | 58.8 s; 16 s | 92.8%: invalid | 49 ms, 5.9 s |
| `006c4ee` | 55.7 s; 5 s | 100% | 43 ms, 248 ms |
| `6127246` without the controller's allowance for jitter | 99.9 s; 41 s | 99.03%: invalid | 19 ms, 2.0 s |
| The same with a disk target of 1 ms instead of 2 | The benchmark did not finish in 290 s | | |

**Wrong guess:** that the drain's own jitter raised the disk's target. A tighter target lowered the median and slowed the reclaim, but stalls of seconds remained.
Ref listings, which need no disk, stalled too. The likely cause is therefore the CPU time of 256 small moves that start at once, which the pacer
and the slow start had limited and the scheduler does not measure. That was not confirmed by a profile. [drain-window.md](drain-window.md) has the profile and the fix.

At 8,000 pushes/s, `43ee5d3` had a p99 of 62 ms, which misses the 50 ms, and used 2.01 ms of CPU time per push.
