# slow-nbd-readers-block-long-writes

**Found by** an independent test by a model.

**Symptom.** Twelve NBD clients that each received a 32 MiB reply at 400 KB/s delayed a long write to another volume by 75 s. The
fix of [steady-reader-disconnected](steady-reader-disconnected.md) had caused this.

**Cause.** A reader that makes progress no longer counted as stalled, so nothing limited how long it held the memory of its reply.

**Fix.** While such replies hold the memory that other requests wait for, the 5 s count from the start of a reply again.
Otherwise only a lack of progress disconnects a client.

**Test.** `NbdMemoryTest.slowReadersOfLongRepliesYieldTheirMemoryWhenOthersWait`.

**Cost.** At first, such a reader was [disconnected](slow-nbd-readers-disconnected.md), as in 0.2.0.
