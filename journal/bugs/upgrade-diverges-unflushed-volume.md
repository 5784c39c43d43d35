# An upgrade took a volume that was not yet flushed for a modified one

**Found by** an independent test by a model, of the fix for [a missing state file](old-copy-without-state-file-deleted.md). No release had it.

**Symptom.** A volume was created just before a clean stop of 0.2.0. After the upgrade it was saved as `*.saved-*` and copied again, or its move was DIVERGED.

**Cause.** A volume has no state file until its first flush, and earlier releases wrote no marker of unfinished work. The fix had accepted that as a rare cost.

**Fix.** The start that creates `incomplete/` adds a marker for each directory in a state that those releases left during a create or restore.

**Test.** `ReplicaRestoreTest.filesWithoutAStateAreCorruptUnlessAnEarlierReleaseLeftThemUnfinished`.
Its three unfinished cases fail without the migration.

**Cost.** That one start examines every replica's directory; not measured. A volume whose state file another program removed before the upgrade counts as unfinished.
