# The final step missed a repository that was created during it

**Found by.** An independent test by a model, on separate processes.

**How it showed.** `--finalize` exited with 0, and a repository that was created during the run was neither imported nor blocked.

**Cause.** The sources were listed once, before the run.

**Fix.** The run searches again until it finds nothing new, and finalizes what it finds. After ten searches the newest repositories fail. A follower searches once more before it exits.

**Test.** `ImportRaceTest.finalStepIncludesARepositoryThatIsCreatedDuringIt`.

**Cost.** At least one more search for each run (not measured).
