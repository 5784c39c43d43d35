# delayed-import-stage-leaves-ref

**Found by** an independent test by a model.

**Symptom.** A delayed stage of a killed import applied after the repeat had finished, and left a ref below `refs/import-checkpoints/`.

**Cause.** Stages were unconditional pushes, which the cancellation did not fence.

**Fix.** Stages are conditional writes. An empty write first sets an id that they all expect and keep, so a refused stage leaves no doubt about the next condition.

**Test.** `ImportRaceTest.delayedStageCannotApplyAfterARepeat`.

**Cost.** One more write for an import in stages.
