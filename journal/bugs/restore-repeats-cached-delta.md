# restore-repeats-cached-delta

**Found by** a model that read the code.

**Symptom.** A volume restore could request the same delta without end.

**Cause.** The source reads its version and then the tracked runs, so a delta can list many later runs and still end at the version where it starts.
The source cached that answer by its start.

**Fix.** Such a delta is not cached.

**Test.** `VolumeReplicaTest.deltaThatOverlapsAChangeIsNotTheAnswerAfterThatChange`. The loop was not observed on a cluster.

**Cost.** None.
