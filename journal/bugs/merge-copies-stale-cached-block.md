# A merge copied a wrong cached block

**Found by** an independent test by a model.

**Symptom.** One read of an index returned a wrong bit, and the block cache kept it. A later move merged that pack for its snapshot.
All new replicas lacked a blob but had valid checksums and a connectivity proof, and the sweep deleted the intact old copy.

**Cause.** A merge verified its inputs with one read and copied them with another, through the block cache and the cached reverse index.
The flush and the background merge did the same.

**Fix.** The read that verifies an input also computes a CRC32C for each 8 KiB block. The merge and its proof use a new `Pack` over that
input, which shares nothing cached and checks every block that it reads. Bypassing the cache alone would have left a second wrong read
undetected. The checksums of a pushed pack and its index were also computed from an unchecked read; that read now verifies the SHA-1 trailer.

**Tests.** `MergeInputTest`, `ChunkedFileTest`.
One case of `ChunkedFileTest` fails without the block checksums, the other without the check of the trailer.

**Cost.** A background merge reads its inputs once more, every merge computes two more CRC32Cs of them, and a push above 1 MiB one more SHA-1. Not measured.
