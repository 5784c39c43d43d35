# removed-member-hides-kept-replica

**Found by** the author of [an earlier fix](resolve-save-ignores-replaced-member.md).

**Symptom.** A member kept an old copy that was edited after its report. After `node replace` of that member, the next sweep completed the DIVERGED move as resolved. The edit stayed on the removed node's disk.

**Cause.** The log records such a copy as DELETED, and only the member's own reports make it DIVERGED. The sweep took their absence for a `Resolve`.

**Fix.** Partial. A move that the directory lists as DIVERGED stays so until the record shows a `Resolve`. `move diff` names the node, `--save` is refused, and `--discard` completes the move.
`node replace` and `node remove` first list the namespace's kept replicas, and mark the moves of the leaving node's as DIVERGED. [A member that leaves after a `Resolve`](refused-resolve-hides-kept-replica.md) is covered too.

**What remains.** If the member is stopped, or the listing takes over 10 s, and no sweep has seen its replica, nothing records the edit. Nor is it named if it first appears after the move became DIVERGED.
The group cannot distinguish a stopped member with an edit from one without. Marking every move DIVERGED whose member leaves between its report and its unlink would report unmodified copies,
and was not tried. Both commands keep the node's files, as they keep its `saved/`, which no sweep lists afterwards.

**Test.** `RemovedKeptReplicaTest`. Its `moveDivergesIfAStoppedMemberIsReplacedBeforeTheNextSweep` is expected to fail.

**Cost.** If an operator deletes a kept replica by hand, or version 0.1.0 crashed during a `move resolve`, the move needs a `--discard`.
A removal starts up to 10 s later if a member hangs, and needs the directory if the node has a kept replica.
