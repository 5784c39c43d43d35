# Overlapping volume writes added up a throttle's delays

**Found by** a model's review.

**Symptom.** One connection kept up to 32 writes of 1 MiB in flight, at up to 20 a second, over 64 MiB, during a drain with `--max-bandwidth 4MiB`.
Each row is one run on a saturated host. None had an error, or a final block that contradicted the send and reply times of its writes.

| Writes | Version | Longest latency | Move after 90 s |
|---|---|---|---|
| Each overlaps the previous one | Before the fix | 21.9 s | Switched |
| Each overlaps the previous one | With the fix | 8.8 s | Still copying |
| Disjoint while in flight | With the fix | 7.6 s | Still copying |

**Cause.** The gateway sends overlapping batches one at a time, so that it can repeat one whose outcome is unknown. Storage delayed each by up to 2 s.

**Fix.** The gateway reports how long a batch waited for its predecessors (`WriteRequest.overlap_wait_millis`), and storage deducts that from the 2 s.
A chain is therefore delayed like the same number of disjoint batches. The rest of the latency is the gateway's queue of up to 5 s, which is the same for both and unchanged.
Merging a chain into one batch was rejected, because a batch holds about 4 MiB.

**Tests.** `NbdBatchingTest.overlappingWritesShareTheDelayOfAThrottle`, `RouterTest.writeReportsItsWaitForOverlappingWrites` and `WriteScheduleTest.chainOfOverlappingWritesIsDelayedByTwoSecondsInTotal`.
The first had required merged batches, and now requires the reported wait.

**Cost.** A writer with many overlapping writes in flight can now outrun the copy, as one with disjoint writes can. The field is not stored, and earlier versions ignore it.
