# slow-nbd-writers-block-other-volumes

**Found by** an independent test by a model.

**Symptom.** Eight clients that each sent a 32 MiB write at 1 MiB/s delayed 2 MiB writes to other volumes of the namespace by 29 s.

**Cause.** A write reserves its whole length when its header arrives. Only a client that had stopped altogether lost that memory.

**Fix.** An upload that has taken 2 s while other requests wait moves to an unlinked file in the gateway's spool directory, and reserves its memory again when it is complete.
If the disk refuses it, it continues in memory. Disconnecting the client was rejected, because it would send the same write at the same speed again.

**Test.** `NbdMemoryTest.slowUploadsYieldTheirMemoryAndThenSucceed`. In the original case the other writes now take 0.2 s. The fallback on a disk error has no test.

**Cost.** Up to 32 MiB of disk for each such connection. That had [no limit](nbd-uploads-fill-spool.md) at first.
