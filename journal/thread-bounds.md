# Bounds on platform threads

## Problem

A thread for each retired copy [exhausted a host](drain-batching.md#what-the-final-measurements-found). Every other start of a
platform thread in the servers was then read for the same pattern.

| Thread started for each | Grew with | Now |
|---|---|---|
| Entry for a replica that is closed or busy | The entries of a redo or of a disk stall; all but one waited for the same lock | One task for each replica, on 64 threads |
| Retired copy with unflushed changes | Copies | 128 threads |
| Overdue cutover | The moves of a stopped coordinator | A virtual thread, and 64 calls to each destination. One pool would let a dead destination delay `Resume` |
| Expired snapshot session | The moves to a lost destination | A virtual thread |
| Bulk copy, catch-up round and streamed call | A drain's `--concurrency`, which the operator sets | Unchanged |

`ReplicaConcurrencyTest` stalls the disk and counts the threads of the first two. Nothing waits for the pool of 64: a request or a
checkpoint applies a replica's pending changes itself.

## A deadlock of all virtual threads

A load generator on two cores hung for good in 2 of 6 cold starts at 180–420 TLS pushes/s. Its dump showed all 16 carriers waiting for the initializer of
`AnchorCertificates`, which waited for the monitor of `X509Factory`, for which unmounted virtual threads were queued. JDK 25 cannot unmount a
thread that waits for an initializer. Nodes open TLS connections on virtual threads in the same way, so a restart under load could hang too; none was seen to.

Initializing that class early would remove one such cycle of many possible ones. `CarrierWatchdog` adds carriers whenever a new virtual thread has not run for 2 s.

**Wrong guess:** that `setParallelism` starts them. The test took 510 s, until its probes had filled a queue of the pool, which
starts a worker only when a queue was empty or becomes full. The watchdog now fills one at once.
