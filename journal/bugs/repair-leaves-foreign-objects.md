# A repair left another program's objects, so the next move was DIVERGED

**Found by** a review by a model.

**Symptom.** A branch was pushed straight to a current replica. The repair saved the replica and removed the branch, but its objects stayed, and are a difference in an old copy.

**Cause.** A restore keeps `objects/`.

**Fix.** The loose objects and packs of other programs are deleted once the saved replica has them.

**Test.** `DivergenceTest.savedReplicaTakesTheForeignObjectsWithIt`.

**Cost.** None.
