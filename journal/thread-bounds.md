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
