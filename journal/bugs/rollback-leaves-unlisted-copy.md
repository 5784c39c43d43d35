# A rollback past a completed move left a copy that nothing deleted

**Found by** an independent test by a model, as a lead.

**Symptom.** A source was restored from disks that precede a completed move. It logged that the old copy was "kept as DIVERGED", but no move was DIVERGED, and the copy stayed for ever.

**Cause.** [The copy is sealed again](rebuild-group-loses-seal.md), but the directory dropped its location when the move completed, and a sweep never deletes an unlisted copy.

**Fix.** The sweep sends the new directory command `RelistCopy` for an unlisted, retired copy whose successor the directory has routed to. It becomes the source of a new
SWITCHED move, and gets the usual checks. Its sealed digest is normally lost, so it ends DIVERGED, and the operator saves or discards it. Deleting it
unchecked would be unsafe, because a forced group may have accepted writes to it. A purged resource gets its name back, or a substitute if the name was reused.

**Tests.** `LaggingSurvivorTest.sourceThatLostACompletedMoveIsListedAgain`, `RelistTransitionsTest`.

**Cost.** One log entry type, at feature level 3.
