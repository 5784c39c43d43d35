# Many drains as one plan

## The problem

Two drains that were started six seconds apart moved 8 of 20 repositories twice. Two drains that each fitted filled one destination to zero, and both failed.
A dry run predicted 1.4 s for a drain of 7.8 s.

## Decisions

**A plan is a set of ordinary drains with one id.** `StartPlan` checks every guard and then closes all sources in one command. A batch of `StartDrain` commands would not do: each is accepted or rejected by itself.

**Admission is derived, not stored.** A stored state QUEUED would need a command for every turn, a new value in an API enum, and a rule for a drain that blocks its slot.
Instead each coordinator computes from the directory's listing which drains may begin moves, and gives the scheduler a record that is PAUSED, or has a share of the bandwidth. The scheduler needed no change for plans or windows.
A plan runs one drain for each available destination. That alone would hold back the fourth of four sources with slow links beside three idle destinations, so a drain whose source reports a bottleneck lets one more run while some destination reports none.
The cap of 16 is a guess: the directory's rate with more drains was not measured.

**Space is counted twice, for different purposes.**

| | What | Why not alone |
|---|---|---|
| Claims | The dry run, the start and the scheduler subtract what unfinished drains have yet to copy | They are estimates from a listing that is a second old, so two drains of one plan can both see the same space |
| Reservations | `BeginMove` carries the destination's limit, and the directory adds up the open moves in the namespace's record, which the command rewrites anyway | They say nothing about a drain that has not begun its moves |

Releasing a reservation at the commit is too early, because free space is reported seconds later. The record therefore also counts the bytes that have ever arrived, and the scheduler treats the last four seconds of them as unreported.
Bytes in flight count both as used and as reserved. That only delays a move to a nearly full destination.

**`--names-file` warns.** The first version refused names in other namespaces. That broke the repetition of a list after some of its resources had moved, which worked before.

**The estimate** is the larger of 2 ms for each move and 200 MiB/s, since small moves overlap with bytes; the earlier model added them. Against [earlier runs](drain-cases.md), calculated:

| Case | Model | Until empty |
|---|---|---|
| Full size: 37,374 resources, 12.2 GiB | 75 s | 64 s |
| 202,001 resources | 404 s | 492 s |
| 36,500 small resources on disks of 3,000 IOPS | 73 s | 186 s |

No constant fits slow disks or links, so the model is scaled by the cluster's last eight unlimited drains, and the dry run says whether it had any.
The remaining time of a running drain was 7 to 35 times too long after a stall. Its coordinator now resets the rate's baseline when progress resumes after five seconds without any.

**A rebalance** divides its bytes by free space, so the second fullest disk got a share and ended as the fullest. Quotas for each destination would have needed counters in the directory. The planner instead drops the fullest destinations until none would end 5% above the source.

**A namespace of an earlier release** refuses a repository with a reflog, and no record of the coordinator says which repositories have one. Excluding such namespaces would stop drains during a rolling upgrade, so they are the last resort.
