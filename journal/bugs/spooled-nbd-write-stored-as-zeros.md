# A spooled NBD write was stored as zeros

**Found by** an independent test by a model.

**Symptom.** The gateway's spool was on XFS over a full thin-provisioned disk. Of 40 slow 4 MiB writes, all were acknowledged, and the 11 that had been spooled read back with 3 MiB of zeros. Nothing was logged.

**Cause.** A spool file is never synced, so a failed writeback is not reported, and its evicted pages read back as zeros. The gateway sent them unchecked.
Git requests and responses were read back in the same way, and a truncated file was taken for a shorter body.

**Fix.** `SpoolFile`, which all three use, keeps the file's size and a CRC32C of each 64 KiB block in memory, and verifies a block before it returns any of its bytes.
A mismatch or a truncation is logged and fails the request; an NBD connection is closed without acknowledging the write.
A block whose overwrite fails stays in memory, so that the rest of it can still be sent. No test covers that case.

**Test.** `SpoolFileTest.zeroedBytesAreNeverReturned` and `truncationFailsTheRead`.

**Cost.** A checksum and a copy of the block for each call, a read before each write to an existing block, and 4 to 8 bytes of memory for each block. Not measured.
