# A lagging follower waited for a silent peer for every payload

**Found by.** An independent test by a model.

**Symptom.** With one member frozen and another 200 large pushes behind, the namespace committed nothing for more than a minute.

**Cause.** The follower asked its peers in the same order for each payload, and a silent one costs 2 s.

**Fix.** It asks the member that supplied the previous payload first.

**Test.** `PayloadReplicatorTest`.

**Cost.** None.
