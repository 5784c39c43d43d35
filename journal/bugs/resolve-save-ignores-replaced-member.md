# resolve-save-ignores-replaced-member

**Found by** an independent test by a model, as a lead that was then reproduced for a repository and a volume.

**Symptom.** After `node replace` of the only member whose old copy was modified, `move resolve --save` saved nothing and completed the move. The modification remained only on the
removed node's disk, and nothing told the operator.

**Cause.** A new member receives no old copy, and the command compared only the replicas of the current members.

**Fix.** The copy's record holds the reports that made it DIVERGED. If no member has the files of one, `move diff` lists it with its node and path, and `--save` saves the rest and is refused.
The operator imports the replica from that path, and then discards.

**Test.** `RemovedDivergenceTest`.

**Cost.** If the disk is gone, the move needs `--discard`. A replica that its member kept only after the deletion was decided is [in no record](removed-member-hides-kept-replica.md).
