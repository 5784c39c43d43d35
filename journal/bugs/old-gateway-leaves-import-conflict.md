# old-gateway-leaves-import-conflict

**Found by** an independent test by a model. The fix of import-overwrites-reverted-ref caused it.

**Symptom.** A ref was pushed to both sides, and then mirrored through a 0.2.0 gateway. After the upgrade of that gateway, each change of the source was a conflict.

**Cause.** A gateway or importer of 0.2.0 neither reads nor resolves the set of refs that clients have changed, and the leader kept the refs that such an import replaced.

**Fix.** The leader removes them. It decides this before it proposes the entry, so logs replay unchanged.

**What remains.** If that import only found both sides equal, it wrote nothing, and the ref stays in the set; so does one in the Bloom filter. The leader and the baseline then hold the same state as after a
further push and its reversal, which must be a conflict, so no later import can safely clear it. Pushing the source's next value to mover does. Undoing the first fix would overwrite such reversals.

**Test.** `ClientChangedRefsTest.importWithoutResolvedRefsRemovesOnlyTheRefsThatItReplaces`. `ImportRaceTest.mirrorsARefThatWasEqualOnlyThroughAnOldGateway` is expected to fail.

**Cost.** None.

**Closed in 0.4.0,** which does not support running programs of 0.2.0; see [supported-versions.md](../supported-versions.md). Its test is deleted.
