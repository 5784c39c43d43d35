# The cutover as a held write sees it

[A later design](cutover-in-two-commits.md) replaces the gate of the transfer round, and overcomes the first two rejections below.

## Problem

The target is a cutover delay of 15 ms at the median. Drains measured 18–46 ms at 500 pushes/s and 93–168 ms at 4,000.

## Method

A temporary patch recorded the time of every failpoint in every process, and enabled each change by one bit of the resource id.
One drain therefore ran all variants under the same load. All figures are measured, on 8 reserved cores of a shared virtual
machine whose disk was also shared.

A log has one uncommitted entry at a time, so a command waits for that entry and then for its own. A probed move took this path:

```
before  Verify → Seal (rejected) │ Pause → Append → Seal → Activate → the held write │
after                            │ Verify or Append → Seal → Activate + the held write │
```

The bars enclose what the writer waits for. There was no ReadIndex round, backoff or directory call in it, unless `Activate` took
over 20 ms. The destination then refused the write after a ReadIndex round, and the gateway committed a second `Activate` before
it replayed. That happened exactly when commits were slow.

## Changes

- **Write gate.** The source's leader stops proposing the copy's writes when it serves the last small remainder. The first `Seal`
  then succeeds, which also saves a busy move three entries. `Pause` remains as the fallback.
- **Pipelined write.** The destination validates a held write against the record that a proposed `Activate` will produce.
- A request waits 200 ms instead of 20 for `Activate` to be proposed, and then up to 1 s for its commit. The 200 ms came between the
  two runs below and were not measured alone.

800 small repositories, `--concurrency 12`, 500 pushes/s, 4 probes. Each cell has two runs, of different builds. A commit took
5–11 ms at the median. Times are in ms.

| Variant | Moves | With `Pause` | Delay p50 | p90 | First pause to `Seal`, p50 | `Activate` to the next acknowledgement, p50 |
|---|---|---|---|---|---|---|
| Neither | 71, 73 | 70, 70 | 31.3, 38.9 | 62, 85 | 19.6, 22.8 | 7.6, 9.4 |
| Write gate | 73, 59 | 0, 0 | 29.8, 37.8 | 70, 75 | 11.5, 16.4 | 10.1, 9.5 |
| Pipelined write | 64, 72 | 60, 68 | 28.6, 30.9 | 82, 64 | 18.3, 24.6 | 3.8, 4.4 |
| Both | 76, 69 | 0, 0 | 23.7, 31.3 | 64, 79 | 10.5, 14.4 | 4.4, 5.2 |

The target is still missed, and the p90 did not move. The gate shortens the pause, but its effect on a closed-loop probe is within
the noise: the probe's previous write often commits together with `Pause`. It is kept for the three entries.

## What limits it

The guards need the remainder committed before `Seal`, and `Seal` before `Activate`, so the floor is two commits more than an
ordinary write. The two hops through the coordinator add 3.4 ms.

With 256 concurrent moves and 800 pushes/s, the same cores were overloaded, and the median delay was 1.4 s without the changes and
0.8 s with them (about 30 moves each, in separate runs). A commit took 68–86 ms at the destination and 20–24 ms at the source, and
the held write spent most of its time queued behind the destination's other writes. No change of the sequence helps there.

A reduced standard drain at 4,000 pushes/s on 32 cores, before [pacing](drain-pacing.md) and beside another drain on the same disk,
reproduced the extreme figure: 13.8 s for a repository with 100,000 refs. But a small one had 10.1 s. In the three small moves of
7.3 s whose traces were read, `Activate` had committed after 0.12–0.14 s, and the probe's write first reached the gateway's router
2.7–6.2 s later. The load generator was at its limit of outstanding operations, so the write probably waited there for a
connection; the trace cannot tell that from a wait in the gateway's listener. Under overload the figure measures that queue.

Size does not matter ([ref-table.md](ref-table.md)). `bench monorepo --size 1GiB --refs 100000 --commits 100000` on 8 cores had
delays of 17.7, 12.9 and 5.5 ms. The 2 MiB repository that it moves first had 211, 34 and 29 ms, on nodes that had never run a move.

## Rejected

| Idea | Why not |
|---|---|
| `Seal` beside the last `Append` | The source would be sealed for a destination that may lack the remainder |
| The source's leader sends `Append` and `Activate` itself | Not built. It saves at most the 3.4 ms above, and moves the sequence out of the planner that the simulator runs |
| An ungated `Verify`, then a gated `Append` of one or two writes | **A wrong guess:** that applying its 20 changes made `Verify` slow. It took 7–9 ms, and the short `Append` of a pause 7 ms |
| A gate in every round | A destination that fails repeatedly would stop the writers each time. It closes once per move |
