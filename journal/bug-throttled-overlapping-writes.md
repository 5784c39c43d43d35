# Overlapping volume writes under a move's throttle

A model's review asked whether they can be reordered, or stall. One connection kept up to 32 writes of 1 MiB in flight, at up to 20 a second, over 64 MiB, during a drain
with `--max-bandwidth 4MiB`. A checker then compared each block with the send and reply times of its writes. Each row is one run of `47c0bc60` on a saturated host.

| Writes | Count | Errors | Wrong or reordered final blocks | Longest latency | Move after 135 s |
|---|---|---|---|---|---|
| Each overlaps the previous one | 2,367 | 0 | 0 | 22.7 s | Switched after 47 s |
| Disjoint while in flight | 1,038 | 0 | 0 | 8.2 s | Still copying |

The gateway sends overlapping batches one at a time, so that it can repeat one whose outcome is unknown. Their delays of up to 2 s therefore add up,
by arithmetic to 80 s for a connection's window of 40 MiB. Each completion restarts the hold timeout of the others. NBD leaves the order of overlapping requests in flight undefined,
so a client that needs an order does not send them.

**Open.** The manual bounds the throttle's delay of a batch at 2 s. Storage keeps that for each call, but a client sees the sum. No fix was attempted:
the gateway would have to merge a chain into one batch, which holds about 4 MiB, or storage would have to exempt a batch that has already waited, which weakens the throttle.

**Test.** `NbdBatchingTest.overlappingWritesShareTheDelayOfAThrottle` is expected to fail.
