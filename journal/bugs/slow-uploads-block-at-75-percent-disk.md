# slow-uploads-block-at-75-percent-disk

**Found by** an independent test by a model.

**Symptom.** With a gateway's disk 76% full and its spool empty, eight slow 32 MiB uploads delayed a 2 MiB write to another volume by 48 s.

**Cause.** The fix of [nbd-uploads-fill-spool](nbd-uploads-fill-spool.md) gave uploads the responses' floor of free space, a quarter of the disk.
A refused response is streamed, which delays nobody, but a refused upload keeps its memory.

**Fix.** Uploads leave a quarter of the space that would be free without them, or of `gateway.maxSpoolSize` if that is less. A refusal is logged.

**Test.** `SpoolFactoryTest.uploadsUseThreeQuartersOfTheFreeSpaceOfANearlyFullDisk` fails without the fix. In the original case the slowest write takes 3.3 s.
In that of nbd-uploads-fill-spool, uploads still take 124 MiB and the push succeeds.

**Cost.** On a nearly full disk, slow uploads can take three quarters of the space that pushes would have. Past that they hold their memory, and do not try the spool again.
