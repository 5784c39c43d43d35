# A paused gateway skipped the changes of a recovered directory

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` of the directory, a gateway that had been paused resolved a name to a lost repository until its restart, and accepted pushes to it.

**Cause.** A position in the change stream was a directory id and a revision. A recovery keeps the id and reuses revisions, so the gateway noticed it only while the directory was still behind it.

**Fix.** The position also has the log's history id. If that differs, the gateway loads every route and revocation again, as a new generation. A leader of 0.2.0 reports no history id, so the check needs an upgraded one before and after the recovery.

**Test.** `LostEntriesTest.pausedGatewayNoticesThatTheDirectoryHasReusedItsRevisions`.

**Cost.** One field in a response, and one hash for each query of the directory.
