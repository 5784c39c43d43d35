# merged-pack-unrepairable

**Found by** a model's review; it was a documented limit.

**Symptom.** If no member was intact, a merged pack was not repaired if its index was damaged, or over 4,096 of its entries, although the data existed.

**Cause.** No other member has an equal index, and `EntryPatcher` gave up on a damaged one. Above its limit it patched nothing, so a repeat made no progress.

**Fix.** `IndexRebuilder` computes the index from the intact data, and a chunk is written if it passes the manifest's checksum. Entries are patched first, also
with a damaged index, because no replacement passes the CRC-32 of a damaged row. An attempt patches up to 4,096 entries, chosen at random, and the repair repeats.

One case remains: every member is damaged, and in each pack an entry and also its row of the index, or the next entry's. Only that row says which
object belongs there, and nothing else lists the objects of a pack, so the patch cannot ask for it. A patch in place cannot be complete: the chunk's one checksum can
confirm a guess, but a lost sector holds several entries, whose identities and order would all have to be guessed. Building a new pack from every member's intact objects could repair it, and was not attempted.

**Test.** `PatchTest`: `rebuildsAnIndexThatNoPeerHas`, `patchesAnEntryAndTheIndexOfOnePack` and `repeatsPatchMoreEntriesThanOneAttempt`. `patchesAnEntryOfAPackWithoutAnIndex` is expected to fail.

**Cost.** A repair that could restore from an intact member first tries 4,096 entries, or decodes the pack whose index is damaged (not measured).
