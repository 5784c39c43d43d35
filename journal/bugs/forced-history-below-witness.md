# A forced recovery could start a history below the witnessed one

**Found by** an independent test by a model, as a lead.

**Symptom.** A group is forced, rolled back to before that, and forced again. If the second history's number is lower than the first's,
every later start of a member is refused with `their disks were rolled back`, although nothing more was lost.

**Cause.** The number is the highest known one plus a random increment. A running member ignored the witnesses, and a starting one used only its first reading of them.

**Fix.** Both use what the witnesses report at that moment.

**Not fixed.** No number is certain to exceed that of a witness that cannot be asked: the disks have forgotten it, and the term's 15 bits cannot hold a time.
Waiting for the witnesses would keep a group down while the directory is. Raising the number once they return would hide a real rollback from one forced history
to an earlier one, which looks the same. Another `force-recover` of a refused member ends the refusals.

**Test.** In `RollbackCheckTest`, `forcedMemberUsesAWitnessThatAnsweredAfterItsRefusal` fails without the fix (no test has a running member with such a witness), `groupThatWasForcedWithoutItsWitnessesRestarts` is expected to fail,
and `secondForcedRecoveryStartsAHistoryAfterTheWitnessedOne` shows the remedy. They use a stub witness; the case was not run with separate processes.

**Cost.** None.
