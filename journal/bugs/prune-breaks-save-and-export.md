# A prune broke `move resolve --save` and made an export warn

**Found by** an independent test by a model.

**Cause.** Both assumed that a repository never drops an object. A save sent only the objects that another program had written, and an export took a missing object for a rollback.

**Fix.** A refused save asks the repository which sealed values it has, and sends what its refs reach beyond those. Sending the whole replica would bring back every erased object.
An export takes an object for pruned if the repository's own reflog names it, since a lost write is not in the reflog. Better messages alone (commit `4b310611`) were not applied.

**Limit.** The second pack has no deltas and at most a million objects, so a save after the rewrite of a large history can still be refused. The old copy is then kept.

**Test.** `PrunedHistoryTest`.
