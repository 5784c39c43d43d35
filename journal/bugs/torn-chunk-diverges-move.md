# A chunk that a power loss tore makes a move DIVERGED

**Found by** a model's review of changed tests. It is the cost of a fix for [undetected edits](old-copy-edit-undetected.md).

**Symptom.** An unmodified volume's move is DIVERGED if a power loss tore one of its 4 KiB chunks between sectors, and that member has not scrubbed it since. Nothing is lost; an operator resolves the move.

**Cause.** A volume stores one hash for each chunk, so the old sectors of a torn chunk cannot be told from another program's edit.

**Failed attempt.** Chunks that share a sector with an unflushed write were excused after a host restart. That deleted real edits, which is worse, so it was withdrawn. Telling the two apart needs a hash for each sector, which is another format; that was not tried.

**Test.** `TornChunkEditTest.chunkThatAPowerLossToreIsNoModification` is expected to fail.
