# Suspicion: a pinned replica keeps too many packs

**Found by** an independent test by a model, which counted 402 packs. A [pinned copy](move-does-not-converge.md) should merge above 256.

**Attempt.** A held move got 450 pushes of 1.2 MB without a break. Each replica reached about 450 packs. Within 15 s of the last push, the source's three and one of the destination's had 6; the
other two still had 451. Every push succeeded.

**Result.** Not a bug of correctness, and no document limits the count. Only flushed packs are merged, and a replica under constant writes is flushed by the checkpoint that 512 MiB of
payloads or `log.checkpointInterval` triggers. The count is therefore 256 plus the pushes of one checkpoint. Why two replicas merged later was not examined. Nothing was changed.
