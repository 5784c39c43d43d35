# One status for the end of a drain

## Problem

An operator's trial showed a green COMPLETED whether the source held 401 old copies, 3 diverged ones or none. With one source
member down, `audit` listed 3,006 copies as eligible, and the sweep kept them all with the log's rejection text. The dry run
stopped before the first step that reads files, and only those steps could find a dead member or a lost destination.

## Decisions

| Question | Chosen | Rejected without building it |
|---|---|---|
| Where the verdict lives | A pure function, `DrainObservation`, that the gateway evaluates on each request | A new state in the directory: it changes `--wait`, needs a feature level, and stays EMPTY when a file reappears. Computing it in a coordinator: it could not report that none runs |
| What proves EMPTY | The scan of the log and of every disk that `namespace remove` uses, never cached | The directory's counts, which miss unrecorded files |
| How `audit` agrees with the sweep | Both probe the members, then apply `ReclaimPreconditions`, as the status does. Stale health can only postpone a deletion | Inspecting files in the dry run, which reads the whole namespace |
| Causes that only file contents show | The sweep's record keeps 16 KiB of kept copies, those causes first | All of them: the directory retains 200 records |
| A dead member of an emptied source | `node remove` | `node replace`, which fills a new machine with copies that are about to be deleted |
| A resource's moves in the console | A filter over pages of the history | An index, which changes the replicated state during an upgrade |
| Console refresh | Independent pollers, and DOM updates in place that wait for the end of a click | Replacing a panel when it differs (the old way): progress makes it differ on every poll |

## Measurements

One run on a shared 32-core host with a load average near 14, so these are magnitudes. The large case is 3,000 repositories, of
which 40 hold 1.5 MB and the rest are empty, with the source's leader killed and no retention. Commands include the JVM's start.

| Operation | 1 old copy | 3,000 old copies |
|---|---|---|
| `GET /drains/NS`, three calls | 19–24 ms | 73–87 ms |
| `drain show` | 0.46 s | 0.64 s |
| `audit` | 0.81 s | 0.82 s (0 eligible, 3,000 kept) |
| `move list --name` | 0.41 s | 0.48 s |
| `drain finish`, after `node remove` in the large case | 1.4 s | 42.6 s |

The console showed the data's age 2.4–2.9 s after the gateway was suspended (three trials); its timers bound that at 4.25 s.

## Waiting without a listing

`drain finish` read the status, which lists every old copy, every 500 ms for the whole retention. Now a status carries a token: a hash of its
other inputs, and the end of the last retention. The command polls that token, and polls nothing during its own sweep.
A cached listing was rejected, because the verdict would still visit every copy.

With 3,000 old copies and a load average of 129, the medians of 15 calls were 96 ms for the status and 13 ms for the token.
A `drain finish` of 112 s, which included the rest of a retention of 45 s, read 4 statuses and 76 tokens, and ran one sweep.
Copies whose retention ends earlier than the last one's wait for that, or for a periodic sweep.

## Throughput under a limit

The counters were not too high in total, but early. A receiver counted each piece and then waited in the limiter, so 40 moves of
1.5 MB at 2 MiB/s reported 43.5 of 57.3 MiB after 3 s: 14.3 MiB/s and an ETA of 2 s, with 26 s to go.

The limit now applies before a piece is sent, so the counters need no correction. With the same 40 moves and 100 empty ones
(one run), the console showed 2 MiB/s. The ETA errs on the long side while the first pieces are in transit:

| Elapsed | Counted | ETA | Actual remainder |
|---|---|---|---|
| 3 s | 0 MiB | 102 s | 29 s |
| 9 s | 10 MiB | 40 s | 23 s |
| 18 s | 28 MiB | 19 s | 14 s |
| 28 s | 48 MiB | 6 s | 4 s |
