# merged-pack-unrepairable

**Found by** a model's review; it was a documented limit.

**Symptom.** If no member was intact, a merged pack was not repaired if its index was damaged, or over 4,096 of its entries, although the data existed.

**Cause.** No other member has an equal index, and `EntryPatcher` gave up on a damaged one. Above its limit it patched nothing, so a repeat made no progress.

**Fix.** `IndexRebuilder` computes the index from the intact data, and a chunk is written if it passes the manifest's checksum. Entries are patched first, also
with a damaged index, because no replacement passes the CRC-32 of a damaged row. An attempt patches up to 4,096 entries, chosen at random, and the repair repeats.

A patch in place fails if an entry and also its row of the index are damaged: only that row says which object belongs there. After every other source has failed,
`PackRebuilder` therefore builds a new pack. It lists the objects in all members' indexes, copies each from a member where it inflates intact, and indexes the result.
That replaces the damaged packs only if every link of every stored object resolves, and their files are kept in `saved/`.

One case remains, in which the rebuild was tried and fails: on every member, the entry or the row of one object is damaged, as when each has lost its index and some entry.
Members serve an entry only through its row. Finding it without one needs a scan that resynchronizes after a damaged entry; that was not written.

The rebuild was withdrawn once, on the suspicion that it repaired a replica despite the failpoint of `DamagedLeaderTest.readIsServedByAnotherMemberBeforeTheRepair`.
It cannot, because its requests pass that failpoint too. The test passes unchanged with the rebuild. It fails without the rebuild if [the test before it](bug-restore-waits-for-source-hashes.md) has failed.

**Test.** `PatchTest`: `rebuildsAnIndexThatNoPeerHas`, `patchesAnEntryAndTheIndexOfOnePack`, `repeatsPatchMoreEntriesThanOneAttempt`, `rebuildsAPackWithoutAnIndex`,
`rebuildsAPackIfEveryReplicaHasADamagedEntryAndRow` and `rebuildReplacesNothingIfNoReplicaHasAnObject`; `PackRebuildTest` on a cluster. `rebuildsAPackIfNoReplicaHasAnIndex` is expected to fail.

**Cost.** A repair that could restore from an intact member first tries 4,096 entries, or decodes the pack whose index is damaged. A rebuild needs the space of the damaged packs again,
and each retry of an unrepairable replica repeats it (not measured). The overview request has one more field, which older members ignore.
