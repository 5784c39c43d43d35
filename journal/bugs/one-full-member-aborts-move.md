# Suspicion: one full member of the destination aborts a move

**Found by** an independent test by a model.

**Attempt.** One follower of the destination had 4 MiB above its reserve, and a volume of 8 MiB was moved there. The move aborted and named that node. The source kept serving.

**Result.** This is the [documented behavior](../../docs/architecture.md#disk-space). A move that left the member out would lower the resource from three replicas to two,
with no prospect of a repair, and the sweep would keep the old copy, so it would free nothing. Nothing was changed.
