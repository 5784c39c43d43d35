# rebuilt-group-reuses-attachment

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` from a survivor that lacked an attach, the next attach got the lost number. Both clients wrote to the volume, and neither saw an error.

**Cause.** An attach added 1 to the rolled-back number, and an export name holds only the resource id and that number. Imports and sessions repeated their numbers in the same way.

**Fix.** The gateway sends a random `fence_skip_count` below 2^26 with each attach and new session, and the leader skips that many numbers. This needs no clock and no knowledge of a recovery,
so it also applies after `force-recover` and after a move. The attributes hold the sum of the skips, from which `contentVersion` and the first import's audit event are derived.
The log entry holds the resulting attributes, so no feature level is needed.

**Test.** `LostAttachTest`: an attach, an attach after a move, an import and a session, after a rebuild. `AdmissionTest.skippedNumbersRaiseTheFenceAndCountAsOneChange`. No test covers `force-recover`.

**Cost.** Attachment numbers are not consecutive, can decrease after a recovery, and may exceed 32 bits. They stay below 2^53 for at least 2^27 attaches of one volume.
A new number equals a lost one with a probability of at most 2^-26; so may the one that `declare-lost` sets, which was certain to differ. An older gateway or leader still adds 1.
