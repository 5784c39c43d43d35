# A write error in a full spool aborted a clone

**Found by** a model that read the code. It was reproduced only in a unit test.

**Cause.** A response that outgrows its spool passes through the file as a ring buffer. An error from overwriting the file, as on a full copy-on-write file system, ended the response.

**Fix.** The range of the failed write has already been sent, so `Spool.rotateContent` sends the rest of the file and passes later bytes on directly.
Storage waits while the client reads that rest, and can time out if the client is slow. A read error still ends the response, whose bytes are then gone.

**Test.** `SpoolTest.responseIsCompleteAfterAWriteErrorDuringRotation`.
