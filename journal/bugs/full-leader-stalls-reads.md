# A leader whose log waited for space stalled reads after it was deposed

**Found by** an independent test by a model.

**Symptom.** Only the leader's disk filled during large volume writes. The followers elected a new leader after 4 s, but a volume read took 30 s,
`git ls-remote` took 20 s or failed with 503, and `cluster status` listed two leaders until space returned.

**Cause.** The followers committed entries that the leader could not flush, and its apply thread waited for that flush. A read that passed ReadIndex
before the election then waited 30 s for the apply thread, and never checked the leadership again. Reads that were batched behind it waited too.
The Raft executor also waited for the flush, so it never published the new term to the group status.

**Fix.** A read that waits for the apply thread repeats the ReadIndex round every 500 ms, and fails with NOT_LEADER once the round does. This covers every cause
of a stalled apply thread, and the directory too. The round needs no disk, and a leader without a successor keeps its reads. The group status names no leader
once a voter has reported a higher term, and a leader whose log waits for space runs the round periodically, so that this needs no request.

**Tests.** `ReadIndexTest.readThatWaitsForApplyFailsOnceAnotherMemberLeads` gets TIMEOUT without the fix. In the tester's script, the slowest read takes 4.2 s
and the status lists one leader. No test isolates the periodic round.

**Cost.** Reads still wait for the election. A read that has waited 500 ms on a deposed leader is retried on the new one, although the old one might have served it.
