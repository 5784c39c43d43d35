# eio-before-hold-timeout

**Found by** an independent test by a model.

**Symptom.** After an outage of 110 s, held volume writes got `EIO` when the namespace returned, before the hold timeout of 2 min.

**Cause.** Storage evicted a receipt after 60 to 120 s, or earlier under memory pressure. It then could not tell whether an unanswered attempt had been applied.

**Fix.** A generation of receipts now lasts the hold timeout of its kind of resource plus 40 s. That leaves eviction for memory, so the gateway no longer depends on
receipts for most writes: it renews its session, which fences the unknown attempt, and sends the batch again as a new write. Only the session
writes to the volume, so a second application changes nothing unless another batch touched the same bytes in between. `InFlightBatches` allows the repetition only if
no overlapping batch was in flight with it, and makes later overlapping ones wait.

**What remains.** A write fails early if its receipt was evicted for memory and it also overlapped another write in flight. Repeating it could
show its data, the other's, and its data again. Sending overlapping batches one at a time would close that, but would let one held batch delay the others.
`NbdHoldTest.overlappingWriteWithoutAReceiptSucceeds` is expected to fail.

**Tests.** `ReceiptEvictorTest`; in `NbdFencingTest`, `writeWithoutAReceiptIsRepeatedUntilTheHoldTimeout` and `repeatedWritePrecedesALaterOverlappingOne`. The original case passes.

**Cost.** Receipts of volumes stay 160 to 320 s by default, within the same pool. Each batch is compared with those in flight. Speed was not measured.
