# overflowing-clone-outlasts-storage-timeout

**Found by** an independent test by a model.

**Symptom.** A slow clone that overflowed the gateway's spool ended with `early EOF` after 6 minutes, without any fault, if a tag
was pushed meanwhile. It was a regression of [the spool](clone-not-resumed.md).

**Cause.** On overflow the gateway sent the whole spool at the client's pace, on the thread that reads from storage. Storage
closed the idle stream, and the repeated response differed.

**Fix.** A full spool becomes a ring: each byte from storage moves the oldest one to the client. Storage thus advances at the
client's pace, as it does without a spool.

**Test.** `ResumableReadTest.overflowingResponseIsReadAsFastAsItIsSent`. `resumesAtEveryOffsetWithEverySpoolSize` covers a
resumption at every position of the ring.

**Cost.** An overflowing response keeps its disk space until it ends, and all of it passes through that file. Not measured.
