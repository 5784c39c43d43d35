# removed-member-hides-kept-replica

**Found by** the author of [an earlier fix](resolve-save-ignores-replaced-member.md).

**Symptom.** A member kept an old copy that was edited after its report. After `node replace` of that member, the next sweep completed the DIVERGED move as resolved. The edit stayed on the removed node's disk.

**Cause.** The log records such a copy as DELETED, and only the member's own reports make it DIVERGED. The sweep took their absence for a `Resolve`.

**Fix.** A move that the directory lists as DIVERGED stays so until the record shows a `Resolve`. `move diff` names the node, `--save` is refused, and `--discard` completes the move.
`node replace` and `node remove` first list the namespace's kept replicas, and mark the moves of the leaving node's as DIVERGED. [A member that leaves after a `Resolve`](refused-resolve-hides-kept-replica.md) is covered too.

That missed a member that was stopped before any sweep had seen its replica. From feature level 4, a member that keeps a replica therefore logs `KeepReplica`, and repeats that until it is committed.
The record stays DELETED, and a sweep that finds such a report marks the move DIVERGED.

Logging every member's unlink would cost an entry for each batch, and helps only if a missing result makes the move DIVERGED. A member that dies during a drain would then leave up to a thousand
unmodified copies to be discarded by hand, so it was not built.

**What remains.** A member that is removed before it has checked its replica for the last time keeps its files unchecked, as does one that is removed before its report. Nothing deletes them.

**Test.** `RemovedKeptReplicaTest`.

**Cost.** If an operator deletes a kept replica by hand, or version 0.1.0 crashed during a `move resolve`, the move needs a `--discard`.
A removal starts up to 10 s later if a member hangs, and needs the directory if the node has a kept replica.
