# steady-reader-disconnected

**Found by** an independent test by a model.

**Symptom.** An NBD client that received 32 MiB replies at 100 Mbit/s was disconnected when a second connection arrived.

**Cause.** `ReplyQueue` measured a stall from the start of a reply, not from its last progress.

**Fix.** A payload is written in parts of 128 KiB, and each part resets the timer.

**Test.** `ReplyQueueTest.stallIsMeasuredFromTheLastProgressOfAReply` fails without the fix. The original case passes.

**Cost.** A client that reads slowly but steadily keeps its reply's memory for longer. Speed was not measured.
