# A rebuilt group lost a Seal, and kept a second ACTIVE copy

**Found by** the author of `node rebuild-group`, who recorded it in the runbook.

**Symptom.** The survivor lacked the `Seal` of a move, so its copy was ACTIVE beside the destination. A gateway with the old route read older refs from it
and acknowledged writes to it, and the move's old copy could never be swept.

**Cause.** Nothing compared a rebuilt group's records with the directory.

**Fix.** Each leader of a rebuilt or forced group does that once. A current copy whose resource the directory routes to a later epoch, or whose open
move's destination is activated, is sealed and retired again with the existing commands. The sealed digest is unknown, so the new `Seal` has one that no replica matches,
and the move ends DIVERGED with both copies kept. The survivor of a rebuild serves no client before this pass.

The given-up group no longer revives while a [witness](rolled-back-disks-serve-older-data.md) knows of the rebuild.

**Test.** `LaggingSurvivorTest.sourceThatLostItsSealIsSealedAgainAndKept`, `RollbackCheckTest.groupThatARebuildGaveUpDoesNotRevive`.

**Cost.** One directory query per 1,000 copies when a process first leads such a group; not measured. The survivor serves about a second later.
Later fixes made [rebuilt](rebuilt-source-serves-beside-destination.md) and [forced](forced-source-serves-beside-destination.md) groups wait for a silent destination.
