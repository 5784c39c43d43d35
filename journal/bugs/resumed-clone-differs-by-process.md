# A shallow clone was not resumed, although all members held equal packs

**Found by** an independent test by a model.

**Symptom.** After its leader exited, a shallow clone failed with `early EOF`, because the next leader's response differed.

**Cause.** `DeltaRebaser` hashed a per-process number of each pack, so members chose different deltas.

**Fix.** It hashes the pack's index in the plan, whose [order](resumed-clone-differs-after-restart.md) is that of the manifest.

**Test.** `RepeatedResponseTest`. **Cost.** None.
