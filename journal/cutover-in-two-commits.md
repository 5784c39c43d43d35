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

## What remains

- On separate machines at `8125d71e`, the median and the slowest delay were 5.7 and 47 ms behind 400 Mbit/s (49 moves), 13 and 855 ms in `busy-volumes` (37), and 14 and 863 ms in `four-drains` (76).
  **The two slow ones are unexplained.** Both are close to the gate's timeout of 750 ms, but no move logged a retry. A destination of `four-drains` had an election, and `busy-volumes` had none.
  The source's leader now logs the phases of a cutover above 250 ms,
  and each fallback to `Pause`. The remainder's limit was 1 MiB then, which 5,000 block writes a second fill in 50 ms; it is now 4 MiB, which was not timed.
- The delay is a commit and a few hops, so it follows the load of both namespaces. No sequence helps a destination whose ordinary writes are late.
- The failing seed had no remainder. The directory and the source lost entries, the source served without the directory, and the destination then lost its `Purge`. That is the gap which [reconciliation](reconciliation.md#what-remains) lists.
- In the model, a group that has lost a copy's whole record is held like any recovered source. Without that, a stale `Stage`, bulk copy and `Activate` give two active copies; the model has no `Supersede` by the directory.
