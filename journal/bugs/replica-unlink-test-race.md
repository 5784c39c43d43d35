# `ReplicaUnlinkTest` raced with the unlink of a payload

**Found by** a model's run on a loaded host; a model's review had noted that the test no longer covered this case.

**Symptom.** `unmodifiedReplicaIsUnlinkedWithoutASecondRead` failed once: a member read its replica a second time.

**Cause** (by reading). The test waited for the log's truncation, but payloads are unlinked up to a second later. A pack shares its payload's inode,
so that changes the replica's stamp, and the second read is correct.

**Fix.** The test also waits until no pack has another link; its assertions are unchanged. The new case
`replicaThatItsMemberChangesAfterTheReportIsUnlinked` covers a flush and an unlink after the report.
