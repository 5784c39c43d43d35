# A restarted member did not resume a clone

**Found by** an independent test by a model.

**Symptom.** After the followers had restarted and the leader exited, a full clone failed with `early EOF`, although all members held equal packs.

**Cause.** `PackPlan` ordered packs by a per-process counter. A merged pack was last in the process that wrote it, but had its first input's position after a restart.

**Fix.** The plan follows the manifest, and then the log for packs in memory.

**Test.** `RepeatedResponseTest`. **Cost.** None.
