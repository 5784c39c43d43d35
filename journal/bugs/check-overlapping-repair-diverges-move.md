# A check that overlapped a repair made an intact old copy diverge

**Found by** `CorruptionRepairTest.unaidedMoveCopiesNoDamage`, once in three full runs under load. The logs were lost, so the cause was found by reading; the forced order gives the same state.

**Symptom.** A move was DIVERGED, but `move diff` showed no modified replica. Nothing was lost.

**Cause.** Damage that a move's transfer finds is repaired by a patch, which runs beside other readers. The sweep's check read the damaged chunk, the patch ended and cleared the fault,
and the check then reported its finding. That was a new fault after `Seal`, and so a modification. The stamps and shared walks, which were suspected first, have no part in it.

**Fix.** If an old copy awaits a repair when its check begins, a failure of that check records nothing and gives no report. The next sweep checks again, and finds a real modification then.
A check for a transfer can still record such a late finding. That fault alone never diverges a move, because only a failed check reports MODIFIED.

**Test.** `CorruptionRepairTest.damageThatIsRepairedDuringTheSweepsCheckIsNoDivergence` failed in three of three runs without the fix. Delaying the repair by a partition forced the order in only one of two.
