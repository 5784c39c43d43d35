# A lost write of hashes and their sum gave every replica a wrong digest

**Found by** a review by a model.

**Symptom.** A page of hashes and its sum both reverted on the leader. The next write logged a wrong digest, so every replica failed verification and none could repair another.

**Cause.** The sums were checked against the digest only once for each open, and the page still matched its sum.

**Fix.** An open replica keeps 32 bits of each sum in memory, and compares them whenever it uses a page. A write or a read of such a group finds damage, and a restore repairs it.
One checksum for each page of sums was tried first. It refused writes to the intact groups of that page. A first version kept 16 bits, and missed one reversion in 65,536.

**Test.** `LostWriteTest` and `SumFingerprintsTest`.

**Cost.** About 9 MiB of heap for each written TiB of an open replica, by calculation. As with a CRC-32, one error in 2^32 is missed.
