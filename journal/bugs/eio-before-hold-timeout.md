# eio-before-hold-timeout

**Found by** an independent test by a model. Reviews by a model found the cases under memory pressure.

**Symptom.** After an outage of 110 s, held volume writes got `EIO` when the namespace returned, before the hold timeout of 2 min.

**Cause.** Storage evicted a receipt after 60 to 120 s, or earlier under memory pressure. It then could not tell whether an unanswered attempt had been applied.
Under pressure it evicted both kinds of resource, so a busy volume also cost a held push its receipt within two seconds.

**Fix.**

- A generation of receipts lasts the hold timeout of its kind of resource plus 40 s.
- A block write no longer depends on its receipt. The gateway renews its session, which fences the unknown attempt, and sends the batch again as a new write.
  Only the session writes to the volume, and `InFlightBatches` sends overlapping batches one at a time, so a second application changes nothing.
- The renewal cannot be repeated once it has applied. It is then the volume's latest write, whose receipt no pressure evicts. One that has not applied is sent again.
- Volumes yield their memory first. A push's receipt outlasts `gateway.holdTimeout` unless the receipts of repositories alone exceed the pool's maximum,
  which takes about 9,000 pushes/s to one namespace with a heap of 512 MiB (computed). A push whose receipt is gone is refused with a retry, as one that may have been applied.

**Rejected.** The first fix let overlapping batches fly together and did not repeat them, which left them the early `EIO`. Repeating them anyway could show one's data,
the other's, and the first's again. Reading the range back cannot tell an overwritten write from one that never applied.

**Tests.** `ReceiptEvictorTest`; in `NbdHoldTest`, `overlappingWriteWithoutAReceiptSucceeds` and `renewalWithoutAReceiptIsRepeated`; in `NbdFencingTest`,
`writeWithoutAReceiptIsRepeatedUntilTheHoldTimeout` and `repeatedWritePrecedesALaterOverlappingOne`. The original case passes.

**Cost.** A batch waits for each earlier one that it overlaps, and a move's throttle can delay each by 2 s. That concerns only a client that overwrites bytes before
their last write is acknowledged. Receipts of volumes stay 160 to 320 s by default, within the same pool. Speed was not measured.
