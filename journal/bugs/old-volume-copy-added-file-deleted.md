# A file that was added to the old copy of a volume was deleted

**Found by** an independent test by a model.

**Symptom.** `repaired.img` beside `data` was deleted by the sweep, and by `move resolve --save`. In a repository, so were `mover-rescue/` and `Cargo.lock`.

**Cause.** The check of a volume never listed its directory. That of a repository excused every path that began with `mover-` or ended in `.lock`.

**Fix.** Any entry but a volume's own files is a difference that cannot be saved, and a repair that discards the directory saves it first. A repository excuses only its state file and git's own locks.

**Test.** `OverwriteGuardTest.addedFileIsADifferenceThatCannotBeSaved`, `DivergenceTest.dataOutsideTheRefsIsADifferenceOfAnOldCopy`.

**Cost.** One listing of the directory for each check.
