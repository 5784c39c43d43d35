# A forced source acknowledged writes beside an activated destination

**Found by** the model that fixed [the same bug for rebuilt groups](rebuilt-source-serves-beside-destination.md).

**Symptom.** A source lost a `Seal` in `node force-recover`, and acknowledged pushes before it had compared its copies with the directory, or while the
destination was silent. The move then switched, and the pushes were only in the DIVERGED copy.

**Cause.** A forced group never waited. Its leaders could not tell the first election after the loss from any later one, and a wait at each would stop the group in an outage of the directory.

**Fix.** The log now records that a history has been checked (`SealCheck`). Until it does, the group refuses reads, writes and `Abort`. The leader logs `HoldClients` for
the source of each open move, and then the record, so later leaders do not wait. If the directory does not answer, or lacks the resource, the pinned copies are held
instead, and the comparison follows when it returns. [One case remains](forced-source-forgets-move.md).

**Tests.** `ForcedRecoveryTest`.

**Cost.** Once per forced recovery, the group serves after the leader's first pass: about a second later, or after the 20 s timeout of a silent directory.
A resource with an open move is unavailable while its destination or the directory is. A group that was forced before its upgrade makes that pass when it reaches feature level 3;
below that level it does not wait, since an older leader would not either. One log entry type and one checkpoint field.
