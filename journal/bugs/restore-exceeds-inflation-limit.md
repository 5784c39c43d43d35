# A restore exceeded the limit on a pack's inflated size

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A history that 13 pushes had stored was refused as one push, in every repeat.

**Cause.** Stages were planned by the size of the object files alone.

**Fix.** If a push of a first import exceeds a limit on size, objects or memory, the importer quadruples the number of stages and continues, at most five times.

**Test.** `RepositoryImportTest.splitsAFirstPushThatExceedsALimit`, with the limit on the request's size.

**Cost.** A refused stage is sent again.
