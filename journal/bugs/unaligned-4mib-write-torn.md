# unaligned-4mib-write-torn

**Found by** an independent test by a model.

**Symptom.** A concurrent read saw part of a 4 MiB write, or of a 1 GiB trim, at offset 512.

**Cause.** `BlockWrite.splitToFit` measured the limit from the start of the first chunk, so the request became two commits.

**Fix.** A request, or a last part, that is within the limit is not split. A change already had room for two partial chunks.

**Test.** `VolumeCopyStoreTest.longestAtomicRequestIsOneChangeAtAnyOffset` fails without the fix. The original case passes.

**Cost.** None.
