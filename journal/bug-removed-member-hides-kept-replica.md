# removed-member-hides-kept-replica

**Found by** the author of [an earlier fix](bug-resolve-save-ignores-replaced-member.md).

**Symptom.** A member kept an old copy that was edited after its report. After `node replace` of that member, the next sweep completed the DIVERGED move as resolved. The edit stayed on the removed node's disk.

**Cause.** The log records such a copy as DELETED, and only the member's own reports make it DIVERGED. The sweep took their absence for a `Resolve`.

**Fix.** Partial. A move that the directory lists as DIVERGED stays so until the record shows a `Resolve`. `move diff` names the node, `--save` is refused, and `--discard` completes the move.

**What remains.** If the member leaves before a sweep has seen its replica, nothing records the edit. Nor is it reported if it first appears after the move became DIVERGED, or after an earlier `Resolve` of the same copy.
The group cannot know what a stopped member holds. For a running one, `node replace` and `node remove` could ask it first; that was not tried. Both keep the node's files, as they keep its `saved/`, which no sweep lists afterwards.

**Test.** `RemovedKeptReplicaTest`. Its `moveDivergesIfTheMemberIsReplacedBeforeTheNextSweep` is expected to fail.

**Cost.** If an operator deletes a kept replica by hand, or version 0.1.0 crashed during a `move resolve`, the move needs a `--discard`.
