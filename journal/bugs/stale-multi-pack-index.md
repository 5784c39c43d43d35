# stale-multi-pack-index

**Found by** a model's review.

**Symptom.** After stock git had written a `multi-pack-index` in a replica, the next merge made `git fsck` fail there.

**Cause.** The file still listed the deleted pack.

**Fix.** `PackDirectory` deletes the file, which is only a cache, before a pack.

**Test.** `StockMaintenanceTest.mergeLeavesNoMultiPackIndexThatListsADeletedPack`.

**Cost.** One more `unlink` for each deleted or linked pack (not measured).
