# move-blocks-member-catch-up

**Found by** an independent test by a model.

**Symptom.** A source follower fell behind the log during a long bulk copy. Its state transfers then failed with "it is in use"
until the copy ended, so the namespace could not tolerate the loss of another member.

**Cause.** The move's snapshot session held the replica's lock for as long as the destination used it, and a restore needs that
lock exclusively.

**Fix.** A restore, redo or discard first closes the sessions on its replica. The destination continues with the other members.

**Test.** `ReplicaRestoreTest.restorePreemptsASnapshotSession`.

**Cost.** If that member was the move's primary, the bulk copy resumes with another.
