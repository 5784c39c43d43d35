# A hung volume read and a stopped follower stalled a namespace

**Found by** two independent tests by models.

**Symptom.** A volume's read hung on one follower, about 600 MiB were written, and the other follower was killed. Writes then failed in four of five runs,
until that follower had caught up or the read returned. No acknowledged byte was lost.

**Cause.** The volume's pending writes block the follower's apply thread, and a follower stopped appending at 512 MiB of unapplied entries.
With separate processes, it had applied entry 53 and appended entry 180 of 195. The limit of 512 MiB of unapplied payloads had the same flaw.

**Fix.** Both limits wait for the apply thread, so they are waived once it has spent 8 s in one entry. The waiver needs free space for the backlog and twice the reserve,
because a log that had filled the disk could be neither applied nor truncated.

**Test.** `StalledApplyTest` times out without the fix. The waiver for payloads was checked once with separate processes, and has no test of its own.

**Cost.** Such a follower's log grows to about half of its free space; beyond that, it stops appending as before. Once the read returns, it appends again only after it has applied all but 512 MiB.
The test writes 560 MiB to each of three logs.
