# After a rebuild, a replica that is ahead of the log refuses writes

**Found by** the author of `node rebuild-group`, who recorded it in the runbook.

**Symptom.** The survivor had copied a replica from another member, but not the entries or the checkpoint of that version. After `node rebuild-group`, the resource is readable and refuses writes.

**Cause.** The copy's record has a lower version than its files, and the entries between them are lost.

**Not fixed.** Accepting writes would make the replica skip them as a redo. The record would have to advance to the replica's version, as in
[the recovery of a destination](bug-recovered-member-skips-writes.md), which was not attempted. The runbook says to import the resource under a new name.

**Test.** `InterruptedTransferRebuildTest` is expected to fail.
