# steady-reader-disconnected

**Found by** an independent test by a model.

**Symptom.** An NBD client that received 32 MiB replies at 100 Mbit/s was disconnected when a second connection arrived.

**Cause.** `ReplyQueue` measured a stall from the start of a reply, not from its last progress.

**Fix.** A payload is written in parts of 128 KiB, and each part resets the timer.

**Test.** `ReplyQueueTest.stallIsMeasuredFromTheLastProgressOfAReply` fails without the fix. The original case passes.

**Cost.** At first, [slow readers blocked others](slow-nbd-readers-block-long-writes.md). Speed was not measured.
