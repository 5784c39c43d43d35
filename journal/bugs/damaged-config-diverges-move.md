# A damaged `config` made a repository's next move DIVERGED

**Found by** a review by a model.

**Symptom.** One wrong byte in the `config` of a current replica survived every scrub. The check of an old copy reports such a file (`DivergenceTest`), which makes the next move DIVERGED.

**Cause.** A regression of [checking the `config` of old copies](old-copy-edit-undetected.md). Nothing repaired the file of a current copy.

**Fix.** The scrub links such a file into `saved/ID-EPOCH/` and rewrites it, once the leader has confirmed that the copy is not sealed. Damage that no scrub
has met before the cutover is [still a divergence](unread-damage-diverges-move.md).

**Test.** `ModifiedReplicaTest.scrubRewritesADamagedConfigSoThatTheNextMoveCompletes`.

**Cost.** An operator's edit of a replica's `config` lasts only until the next scrub.
