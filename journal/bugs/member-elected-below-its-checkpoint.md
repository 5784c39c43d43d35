# A member was elected with a log that ended below its checkpoint

**Found by** a model, as a lead; reproduced with three members in one process.

**Symptom.** Only the log of one member was rolled back, another lagged, and the leader stopped. After a forced recovery, the first member led and kept an entry that the others then never had, or discarded.
A sole voter halted, but each start appended an entry, so it served once its log had reached the checkpoint's index.
Without a forced recovery or a second damaged disk, the recovery barrier prevents this: it waits for every voter's log.

**Cause.** A member [refused its vote](forced-follower-skips-writes.md) to a candidate whose log ended below its checkpoint, but not to itself. A leader's check of its last index followed its first entry, which could fill the gap.

**Fix.** The same check covers a member's own election requests. A sole voter, which sends none, halts before it starts Raft. `node rebuild-group` keeps the checkpoint's entries.

**Test.** Two cases of `CheckpointAheadOfLogTest` fail without the fix.

**What remained** was [newer-checkpoint-skips-writes](newer-checkpoint-skips-writes.md).

**Cost.** Such a group has no leader until the member with the entries returns, or it is rebuilt.
