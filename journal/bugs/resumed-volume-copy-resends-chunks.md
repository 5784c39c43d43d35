# resumed-volume-copy-resends-chunks

**Found by** the developers, who had [recorded it](../bulk-transfer.md#bytes-repeated-after-a-restart); reproduced by a model.

**Symptom.** The destination was killed after three quarters of a volume of 96 MiB, and one member lost all but 1 MiB of its data. The source then sent 96 MiB,
although two members held most of them.

**Cause.** Only a repository's restore offered the content of its files to the other receivers.

**Fix.** A restore into existing files offers each group whose sum equals the source's, for pieces that need no later version than the one compared.
The same case, as a temporary variant of `InterruptedCopyTest`, then stayed within that test's limit of 64 MiB.

**Test.** `VolumeResumptionTest`. `PieceRelayTest` covers the use of such offers.

**Remainder.** The source still sends a chunk twice if it was in flight, if receivers lack different parts of its piece, or if a peer needs over 5 s to rehash its files.
No receiver fetches a chunk that it holds.

**Cost.** A repeated restore asks up to two peers before the source. Not measured.
