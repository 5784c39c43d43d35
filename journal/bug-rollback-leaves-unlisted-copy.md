# A rollback past a completed move left a copy that nothing deletes

**Found by** an independent test by a model, as a lead.

**Symptom.** A source was restored from disks that precede a completed move. It logged that the old copy was "kept as DIVERGED", but no move was DIVERGED, and the copy stayed for ever.

**Cause.** [The copy is sealed again](bug-rebuild-group-loses-seal.md), but the directory dropped its location when the move completed, and a sweep never deletes an unlisted copy.

**Fix.** Only of the message, which now says so.

**Not fixed.** The copy still takes space, and every `audit` reports it. Deleting it unchecked is unsafe, because its sealed digest is lost and a forced group may have accepted writes to it.
Listing it again as DIVERGED needs a new directory command, which was not attempted.

**Test.** In `LaggingSurvivorTest`, `sourceThatLostACompletedMoveIsSealedAgainAndReported` checks the message, and `sourceThatLostACompletedMoveIsListedAgain` is expected to fail.

**Cost.** None.
