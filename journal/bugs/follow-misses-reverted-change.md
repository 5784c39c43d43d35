# A follower missed the reversal of a change

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A push during a round was imported and then undone at the source. Every later round reported the repository as unchanged.

**Cause.** The follower stored a fingerprint from the start of the round with the result of a later read. An import by another process between two rounds had the same effect.

**Fix.** The follower keeps no fingerprint. It compares the source with the stored baseline, which has what any process has last imported.

**Test.** `LiveImportTest.followMirrorsTheReversalOfAChangeThatItsFirstRoundImported`.

**Cost.** Each round reads each baseline file (not measured).
