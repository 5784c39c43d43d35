# A cutover in two commits

## Problem

A [held write](cutover.md) waited for the last `Append`, then `Seal`, then `Activate`, with the coordinator between them. The target is 10 ms at the median and 50 ms at p99.

## The two designs

| Design | A held write waits for |
|---|---|
| **Remainder.** `Seal` stores the changes that the destination lacks, and commits while the destination appends them | One commit more than an ordinary write |
| **Forwarding.** The source validates later writes, the destination logs them while STAGING, and the source acknowledges once both logs have committed | One network hop |

Both went through [a model](cutover-model.py), and then the simulator. In the model a command stays enabled for ever, and one log can return to any earlier state.

| Variant | Model, 3 writes | Model with lost entries, 2 writes | Simulator |
|---|---|---|---|
| Three commits, as before | Safe in 17,580 states | Safe in 49,140 | |
| Remainder (chosen) | Safe in 19,015 | Safe in 58,450. Also with 3 writes, and with 2 moves of 1 write | 1 of 6,000 seeds, for [another reason](#what-remains) |
| The same, not stored | The move cannot end | The same | 2 of 1,000, if checkpoints omit it |
| The same, without `ExpireChanges` | A sealed copy's successor needs a bulk copy | The same | 47 of 1,000 |
| Forwarding | Safe in 21,201 | **Loses an acknowledged write** | **3 of 1,500** (commit `472f79a6`) |
| Forwarding, acknowledged after `Activate` | Safe in 20,985 | Safe in 55,272 | Not run |

**Forwarding is unsafe, so it was not built.** The source acknowledges a write that only the STAGING destination has. If the source then loses its `Seal`, [reconciliation](reconciliation.md) discards that destination,
and with it a write that no group had lost. Acknowledging after `Activate` is safe, but waits as long as the other design. Reconciliation could instead activate such a destination,
but it cannot tell a lost `Seal` from one that never committed; that variant was not modelled.

## Design

- **The coordinator sends the same `Seal` as before.** If the copy had a request in the last second, the source's leader first appends the changes so far, with the writers running.
  That opens the connection and the destination's replica, and shows that the destination can commit. It then closes the write gate, and sends the rest beside its `Seal`, and `Activate` after it.
  The coordinator is outside the pause, and a busy copy of a [batch](move-batches.md) waits for no other.
- **`Activate` is unchanged, and carries no changes.** A destination that lacks the remainder fetches it. The record, which every `MOVED` answer carries, stays small, and a gateway of 0.3.0 can still finish the move.
- **The source keeps the remainder in its checkpoints until `Retire`.** From then on the old copy's files have those writes, until every replica of the destination is intact.
- **`ExpireChanges` precedes each `Restage`.** The old argument was that a source that is ahead of the destination cannot be sealed for it. That no longer holds, so a delayed `Restage` could withdraw the `Verify` under a `Seal`.
- **`Pin` allows the remainder,** and only if both namespaces are at feature level 4. Otherwise a written resource takes `Pause`; the gate of the transfer round is deleted.
- **A gateway connects to the destination** when an answer shows the pin.

What it costs: the move of a busy resource has one more commit, outside the pause. The digest after the remainder is compared before `Activate` instead of before `Seal`, so a mismatch now waits for a repair and no longer aborts the move.
If the remainder's `Append` is lost, the move needs the source's majority once more.

## Results (measured)

One drain ran both designs, selected by a bit of the resource id, with a temporary trace. It moved 500 repositories and 150 volumes under 600 pushes/s, with TLS, on a dedicated machine with 32 cores.
Each cell lists the runs. Times are in ms.

| | Probed moves | Before: p50; p90; p99 | Remainder: p50; p90; p99 |
|---|---|---|---|
| Repositories, `--concurrency 8` | 161–188 | 9.6, 9.0; 18, 18; 36, 42 | 3.7, 3.6; 8, 8; 18, 22 |
| Volumes, the same | 61–74 | 15.1, 14.1; 27, 26; 43, 106 | 5.7, 5.1; 13, 22; 78, 50 |
| Repositories, default concurrency | 26–34 | 15.3; 37; 66 | 6.6; 22; 31 |
| Volumes, the same | 18–23 | 14.6; 40; 225 | 13.9; 171; 189 |

No move needed `Pause`. For a repository, `Seal` had committed 2.2 ms after the gate was idle, the gateway had replayed at 2.6, `Activate` had committed at 5.1 and the write at 6.2. Before, those were 8.1, 8.4, 11.6 and 12.6.
On a shared host at a load average of 590, the medians were 29 against 17 for repositories, and 36 against 15 for volumes.

The slowest volume moves spent 17–160 ms in the validation of their first write at the destination. There were about as many as destinations, so the probable cause is code that had never run there.

The gateway's connection was timed alone, with one writer and 15 moves around four namespaces, slowly enough for idle connections to close. Both builds ran at once, on a shared host.
The delays to a namespace that the gateway had never used fell from 96, 145 and 86 to 54, 76 and 51 ms, and the median of the later ones from 30 to 20.

| Not built | Why |
|---|---|
| One entry for `Activate` and the held write | The write's commit took 2.3 ms, and an ordinary one 2.1 |
| Redirecting the write before `Seal` has committed | Its validation needs the remainder, which the destination applies no earlier |
| `Seal` directly behind the last write | The remainder can leave only once that write has committed |

## Where the delay goes in a drain

A temporary trace timed each step of a drain of 3,060 repositories and 220 volumes into six namespaces, under 700 pushes/s with TLS and the trained cache. It is one run on a dedicated machine with 32 cores.
The delay was **8.6 ms at the median and 38 ms at p99** over 363 probed moves, which meets the target. On a shared host at a load average of 90, it was 27 and 378 ms.

| Median; p90 in ms since the gate closed | 242 repositories | 134 volumes |
|---|---|---|
| The write in flight has committed | 1.0; 5.5 | 1.4; 8.1 |
| `Seal` has committed | 4.9; 15.1 | 6.0; 19.0 |
| The destination has committed the remainder | 5.9; 15.8 | 7.8; 19.2 |
| It has received the held write | 7.0; 18.1 | 7.2; 21.7 |
| It has validated and decided it | 8.7; 20.6 | 10.7; 26.2 |
| The write has committed | 13.4; 28.6 | 16.8; 33.6 |

The commits are about 70% of that. In the ten slowest cutovers they were slower too, and no other step took more than 14 ms.

**At full size the target is missed:** 17 and 141 ms over 34 moves at `ecc26530`, and 26 and 205 ms at `976d6da5`. An ordinary write of a probe took 13 ms at the median there and 48 ms at p99, and a push to a destination 25 and 141 ms.
The destinations' threads waited for a processor a third of the time. One more commit and one more hop are therefore about 10 ms, and the tail is that of the destinations' own pushes.
The measure also takes the slowest of all writes that overlap the cutover: the slowest of four ordinary writes alone would give 8 and 57 ms (extrapolated from their histogram).
Only forwarding would save that commit, and it is unsafe. With 34 samples, the p99 is the maximum.

### Two cutovers of 0.86 s

One was in `four-drains` and one in `busy-volumes`, at `8125d71e`. **Wrong guess:** the gate's timeout of 750 ms and the 100 ms for which `Activate` awaits the remainder. The generators' histograms for each second show other causes:

| Run | In the second of that write |
|---|---|
| `four-drains` | A destination's leader was silent and was replaced, and its host's sampler ran 0.5 s late. All three generators had pushes of over 0.7 s |
| `busy-volumes` | Every kind of write of one generator stalled for 0.9–1.2 s, also its pushes to other namespaces. The other generator, with the same gateways and source, had nothing above 0.5 s |

The logs do not name the probed moves, so the first rests on the time alone. What stalled the one generator is unknown.

**Another wrong guess** was that a volume's first write verifies its sums inside the pause. The restore has done that already, except for the small volumes of a batch, which have one page of them.

## What remains

- The source's leader logs the phases of a cutover above 250 ms, and each fallback to `Pause`. The remainder's limit is 4 MiB; 5,000 block writes a second had filled the earlier 1 MiB in 50 ms. That change was not timed.
- The delay is a commit and a few hops, so it follows the load of both namespaces. No sequence helps a destination whose ordinary writes are late.
- The failing seed had no remainder. The directory and the source lost entries, the source served without the directory, and the destination then lost its `Purge`. That is the gap which [reconciliation](reconciliation.md#what-remains) lists.
- In the model, a group that has lost a copy's whole record is held like any recovered source. Without that, a stale `Stage`, bulk copy and `Activate` give two active copies; the model has no `Supersede` by the directory.
