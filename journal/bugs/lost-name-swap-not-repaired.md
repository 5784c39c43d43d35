# The sweep could not repeat a lost swap of two names

**Found by** a review by a model of [the repair of a lost rename](rebuild-group-strands-renamed-repository.md).

**Symptom.** After `node rebuild-group` of a directory member that lacked a swap of two repositories' names, both names answered 404. Every sweep reported them.
A repository also stayed unreachable if another was created under its lost name before the sweep.

**Cause.** The sweep renamed one repository at a time, and each one's name was held by another.

**Fix.** The sweep follows the owners of the recorded names, and the new directory command `RotateNames` renames a whole cycle atomically. If the recorded name
rightly belongs to another repository, the same command writes the directory's name to the copy. A rename through a temporary name was rejected:
it overwrites the only record of the right name, which a crash would then lose.

**Tests.** In `LaggingSurvivorTest`, `sweepRepeatsASwapOfNamesThatTheDirectoryLost` and `repositoryKeepsItsFormerNameIfItsLostOneHasBeenTaken`;
`RenameTransitionsTest.rotationMovesEveryNameOfACycleOnce`.

**Cost.** One log entry type, at feature level 3.
