# Reordered walk results made an unmodified old copy diverge

**Found by** `FaultRunTest`, in a run by another model. It was a regression of [the stored walk results](../single-checks.md), and was never released.

**Symptom.** A member that had restarted reported an old repository as modified: "the state file is missing or differs from what was written".

**Cause.** After the rename into quarantine, a store derived a manifest from its state and compared it with the file. The results were written in the order in which their packs had been added,
but read back in the order of the pack list. The two differ once a merged pack precedes a later push.

**Fix.** Results are written in the order of their fingerprints. The comparison also ignores the results and the proof, which say nothing about a modification and which reading discards if they are incomplete.

**Test.** `WalkResultsTest.reopenedStoreMatchesItsStateFileAfterARename`.
