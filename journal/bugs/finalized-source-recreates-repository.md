# A finalized source was imported a second time

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After `repo rename`, a later import of the finalized source created a second repository under the former name, with exit status 0.

**Cause.** Only `--finalize` compared the resource id in `mover-import/moved` with the name's owner.

**Fix.** Every mode compares it, and none creates a repository for a finalized source. If the name is the one of the final step, the importer finds the renamed repository by its id and imports late writes there. Otherwise it refuses.

**Test.** `SourceIdentityTest.importsALateWriteIntoTheRenamedDestination` and `createsNoSecondDestinationForAFinalizedSource`.

**Cost.** A run that meets a renamed or purged destination lists all repositories once (not measured). Importing a finalized source elsewhere needs the removal of `mover-import/moved`.
