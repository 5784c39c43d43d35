# Stages ignored the objects of alternates

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A fork with an object pool was sent in one push, whatever `--stage-size` was, and exceeded `gateway.maxPushSize`.

**Cause.** Only the fork's own object files were measured.

**Fix.** The size includes all alternates.

**Test.** `RepositoryImportTest.plansStagesByTheSizeOfAlternatesToo`.

**Cost.** A small fork of a large pool gets more stages than it needs.
