# A hung volume read and a stopped follower stall a namespace

**Found by** two independent tests by models.

**Symptom.** A volume's read hung on one follower, about 600 MiB were written, and the other follower was killed. Writes then failed in four of five runs.
They resumed about 7 s after that follower's return, except in one run, in which it had begun a state transfer and the stall lasted until the read was released. No acknowledged byte was lost.
A build without the [isolation of such members](bug-hung-follower-stops-all-sweeps.md) stalled too, in its one run.

**Cause.** Not confirmed. Probably the follower cannot apply the volume's writes, and stops appending at its limit of 512 MiB of unapplied entries.

**Fix and test.** None was tried, and there is no expected failure.
