# A finalized source accepts some writes that run no hooks (open)

**Found by.** It was a documented limit; a model's review listed it as a bug.

**How it showed.** Root, a change of HEAD, and the deletion of a packed ref that is already locked succeed after the final step.

**Cause.** Permissions do not restrict root, and git replaces `HEAD` and `packed-refs` in the git directory itself, whose owner can write there.

**Fix.** None. Root cannot be excluded by anything that the importer, which runs as the server's user, may do. A read-only git directory would cover the other two, but would also stop the server from writing its own files there; that was not attempted. A later import sends such writes and exits with 1.

**Test.** `LiveImportTest.finalizedSourceRefusesAChangeOfHeadThatRunsNoHooks`, which is expected to fail.

**Cost.** None.
