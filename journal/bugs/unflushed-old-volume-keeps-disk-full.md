# unflushed-old-volume-keeps-disk-full

**Found by** an independent test by a model.

**Symptom.** Another program left 6 MiB free on every member while a volume was being written. The volume moved out, but its old copy stayed QUARANTINED, so the move freed nothing.

**Cause.** The sweep flushes an old volume before it verifies it, and no replica was flushed below the last level of disk space.

**Fix.** A volume's flush allocates only its state file. An old copy of a volume is therefore flushed whenever 1 MiB is free. The verification is unchanged.

**Test.** `FullDiskReadTest.onlyAnOldCopyIsFlushedBelowTheLastLevel` fails without the fix. In the original case the move is COMPLETED after 6 s, and 86 MiB are free.

**Cost.** One block of the space that is kept for the log, during the flush.

**Not changed.** If a running member cannot inspect its replica, the sweep's reason still suggests that a node is down.
