# Damage that nothing reads before the cutover makes a move DIVERGED

**Found by** an independent test by a model.

**Symptom.** A source replica of a volume is damaged in a part that the move takes from another member. The sweep finds it, and keeps the old copy as DIVERGED.

**Cause.** After `Seal`, a chunk that differs from its hash is a modification.

**Fix.** None is possible without a risk of loss. Damage before `Seal` and another program's write after it leave the same bytes, and the second must be kept.
Only a read of every source replica at the instant of `Seal` tells them apart, and that does not fit a pause; an earlier read only moves the interval.
The image's change time does not help: the member's own last writes, which can follow `Seal`, set it too. Nothing is lost, and `move resolve` ends the move. The same holds for a repository's [`config`](damaged-config-diverges-move.md).

**Test.** `CorruptionRepairTest.volumeDamageThatTheMoveDoesNotReadIsRepaired` is expected to fail.

**Cost.** None.
