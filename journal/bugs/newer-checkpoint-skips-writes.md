# A member skipped new writes up to its checkpoint

**Symptom.** The logs of all three members were rolled back, and one member's checkpoint was not. The other two elected a leader, which reused the checkpoint's indexes and even its term.
The third member skipped those entries and diverged silently. The writes in its checkpoint were lost to the group.

**Cause.** A checkpoint had an index but no term, so the recovery barrier compared only logs.

**Fix.** Both state machines store the group id, term and history number of their last entry. A starting member adopts that term, and reports the entry in its probe responses, so no shorter log is elected.
If no voter's log reaches the entry, the member restarts its log there, as after a snapshot. It is then elected, and the others copy its state: no write in the checkpoint is lost.

Comparing terms with the leader's log was the first plan. It is not enough, because the rolled-back members choose the same term again. Discarding the newer state would have lost acknowledged writes.

**The same kind.** After a forced recovery without it, a member could return with committed entries that the new history lacks. It skipped the leader's entries with those indexes too, with or without a
rolled-back log. It now halts and keeps its disk (`DivergenceCheck`).

**Tests.** `CheckpointAheadOfLogTest`: the former expected failure, and `memberWithEntriesThatAForcedRecoveryGaveUpHalts`.

**Limits.** A checkpoint of 0.3.0 has no term until the member writes its next one. If the leader has compacted its log beyond the returning member's last entry, that member copies the leader's state
instead of halting.
