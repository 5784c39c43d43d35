# `declare-lost` could not recover from an old copy whose Seal was repeated

**Found by** a test by a model, once, as resources that stayed PENDING after a repeated `Seal`. No log of that run was available. This cause was found by reading the code, and then reproduced.

**Symptom.** A rebuilt source [repeated a lost `Seal`](rebuild-group-loses-seal.md), and then the destination was lost. `declare-lost` left the resources PENDING, and offered only to give the intact old copies up.

**Cause.** A repeated `Seal` has a digest that no replica matches, so that the old copy is kept. The recovery compared its result with that digest.

**Fix.** For such a copy, the source's leader supplies the digest of its own replica at the sealed version, and an intact replica at that version counts as readable.

**Test.** `RepeatedSealRecoveryTest`, for a repository and a volume.

**Not reproduced.** The report also mentioned an expired pause before a second `Seal`. A rejected `Seal` changes no record, and reading the planner showed no path from it to PENDING; no cluster was run for that.

**Cost.** The recovered copy also lacks what the rebuild had lost, although the report gives the time of the move. While the leader's own replica is unreadable, the recovery is PENDING.
