# slow-nbd-readers-disconnected

**Found by** an independent test by a model, as the cost of [slow-nbd-readers-block-long-writes](slow-nbd-readers-block-long-writes.md).

**Symptom.** While other requests waited for memory, a client that received a long reply slowly but steadily was disconnected after 5 s.

**Cause.** A reply shows one instant, so its unsent data could not be dropped and read again.

**Fix.** The gateway keeps a SHA-256 hash of each unsent 128 KiB and frees the data. It reads each part again when its turn comes, and sends it only if the hash matches.

**Test.** `NbdMemoryTest.slowReadersOfLongRepliesYieldTheirMemoryWhenOthersWait` replaces the test that expected the disconnect.

**Cost.** The rest of such a reply is read twice. The client is still disconnected if that range is written meanwhile, or if its socket accepts nothing for 5 s while others wait.
