# merged-pack-unrepairable

**Found by** a model's review; it was a documented limit.

**Symptom.** If no member was intact, a merged pack was not repaired if its index was damaged, or over 4,096 of its entries, although the data existed.

**Cause.** No other member has an equal index, and `EntryPatcher` gave up on a damaged one. Above its limit it patched nothing, so a repeat made no progress.

**Fix.** `IndexRebuilder` computes the index from the intact data, and a chunk is written if it passes the manifest's checksum. Entries are patched first, also
with a damaged index, because no replacement passes the CRC-32 of a damaged row. An attempt patches up to 4,096 entries, chosen at random, and the repair repeats.

A patch in place fails if an entry and also its row of the index are damaged: only that row says which object belongs there. After every other source has failed,
`PackRebuilder` therefore builds a new pack. It lists the objects in all members' indexes, copies each from a member where it inflates intact, and indexes the result.
That replaces the damaged packs only if every link of every stored object resolves, and their files are kept in `saved/`.

That rebuild failed if, on every member, the entry or the row of one object was damaged, because members serve an entry only through its row. After such a failure it now copies the data of each member's packs whose index is damaged,
and `EntryScanner` finds their entries as zlib streams that follow a header of their size. If the base of an offset delta is damaged there, `UnindexedEntries` tries each object of the declared size,
and keeps a result only if something links to its id. The ids of deltas are [computed](rebuild-duplicates-wrongly-indexed-delta.md).

**What remains.** The scan also finds the entries of a git pack that is the uncompressed content of a damaged blob. If one of them has a link that does not resolve, the rebuild refuses and replaces nothing;
otherwise they become unreachable objects. Dropping incomplete objects that no index lists would fix that, and was not tried. A scan whose entries do not fit in the work pool, at 320 bytes each, is refused too (not tested).

The rebuild was withdrawn once, on the suspicion that it repaired a replica despite the failpoint of `DamagedLeaderTest.readIsServedByAnotherMemberBeforeTheRepair`.
It cannot, because its requests pass that failpoint too. The test passes unchanged with the rebuild. It fails without the rebuild if [the test before it](restore-waits-for-source-hashes.md) has failed.

**Test.** `PatchTest`: `rebuildsAnIndexThatNoPeerHas`, `patchesAnEntryAndTheIndexOfOnePack`, `repeatsPatchMoreEntriesThanOneAttempt`, `rebuildsAPackWithoutAnIndex`,
`rebuildsAPackIfEveryReplicaHasADamagedEntryAndRow` and `rebuildReplacesNothingIfNoReplicaHasAnObject`; `PackRebuildTest` on a cluster.
For the scan: `rebuildsAPackIfNoReplicaHasAnIndex`, `rebuildsADeltaWhoseBaseIsIntactOnlyOnAnotherReplica`, `rebuildsAPackWithoutAnyIndexAfterDamageAtAnyOffset`, `rebuildsAPackFromATruncatedPackWithoutAnIndex` and the two `rebuildWithoutAnyIndex` cases.
`rebuildsAPackWithoutAnyIndexIfADamagedBlobIsAPack` is expected to fail.

**Cost.** A repair that could restore from an intact member first tries 4,096 entries, or decodes the pack whose index is damaged. A rebuild needs the space of the damaged packs again,
a scan also that of each scanned pack and of the whole replica, and each retry of an unrepairable replica repeats it (not measured). In one run with three stores in one process, no index and 20 zeroed blocks of 4 KiB in each pack, it recovered all 27,211 objects in 4 s. The overview request has one more field, which older members ignore.
