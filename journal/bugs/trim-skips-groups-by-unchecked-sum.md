# trim-skips-groups-by-unchecked-sum

**Found by** a model that read the code.

**Suspicion.** A trim skips the groups whose hashes and sum are holes, so it computes a wrong digest after both were deallocated.

**Result.** It no longer does. Since [truncated-replica-exports-zeros](truncated-replica-exports-zeros.md), the search stops at each group that is known to have data,
and `VolumeCopyStoreTest.truncatedFilesOfAnOpenReplicaAreNeverServedAsZeros` shows that the trim is refused as corruption.
