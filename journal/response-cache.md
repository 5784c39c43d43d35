# Computing equal responses once

## Problem

32 clients that cloned git/git with a depth of 1 got 2.2 clones a second, each computed anew. The gateway already held each response on its disk, and then discarded it.
It also parsed every line of an advertisement twice, which cost 78 ms for 100,000 refs.

## The key

The gateway authorizes the client and has the leader admit the read before it looks at the cache. The key has the copy, the history of its log, and a SHA-256 of the encoded read,
which includes the visibility of hidden refs. A deleted or purged repository is refused at admission.

| Validity | Assessment |
|---|---|
| The same version | Right for ref listings and `deepen-not`. For clones it misses after every push to any branch, so it is useless for a busy repository |
| The same hash of the tags | A member may serve a later state than the leader hashed, and the tags may then change back. Each admission would also read every tag. Not built |
| **No change to a tag or the policy since the response's version** | The store raises one number, which only grows. A change that removes objects must raise it too |

A pack is determined by the ids in its request, and `include-tag` adds the tags. A have that the server did not know only made the pack larger.
A response without a whole pack is never shared: `not our ref` may be stale after any push.

The first version took any change outside the refs for a change of policy. When each push began to extend the reflog, no pack outlasted a push.

## Sending while receiving

A pack is still withheld until it is complete, and equal requests wait for the same one. Sending it earlier would bring back [a failure](bugs/clone-not-resumed.md) for every clone whose node exits meanwhile,
because members do not produce equal bytes. The request that came first receives the response. If its client leaves or stalls for 10 s, a waiting one takes over.

## Space

A response of up to 16 MiB stays in blocks on the heap, and a larger one moves to the spool. Listings are not parsed, and a complete response needs no checksum for resumption.
Most responses are never repeated, so they expire after 10 s, before the kernel writes them back. Idle ones yield to any other use of the spool or of their pool.

## Measurements

The conditions are [those of the index](reachability-index.md#measurements). Clients are closed loops.

| | `ff5981f7` | Now | git |
|---|---|---|---|
| 32 equal depth-1 clones of git/git, everything on 8 cores; one run | 2.2/s in an earlier run | 356/s | 3.1/s |
| The same, each with another agent line: followers and cached entries, without this cache | | 50/s | |
| 16 equal clones of git/git, three alternating rounds | | 1.28, 1.95, 1.71 s | 2.84, 3.64, 2.85 s |
| Pushes a second with the advertisement of 100,000 refs, three alternating runs at a load average of 50 to 145 | 21, 22, 79 | 128, 194, 664 | |
| The gateway's CPU time for each | 96, 100, 77 ms | 10, 10, 7 ms | |
| The same at a load average of about 30; with those refs hidden; one run | | 786; 3,779 | |
| CPU time of all nodes for a tiny clone that misses the cache, in those alternating runs | 4.7, 4.1, 2.9 ms | 3.5, 2.3, 2.0 ms | |

A clone of 320 MB first cost the gateway 2.3 s of CPU time, mostly in thread switches: it wrote and read its spool file 64 KiB at a time, on another thread. Batches of 960 KiB left 0.9 to 1.1 s.
Hashing the pack on a second thread then took the 16 clones from 1.5 to between 1.7 and 2.2 times git's speed.

**What stands in the way of twice git's speed in every round** is the withholding. A clone's first pack byte arrives after 0.6 to 0.8 s and its last 0.3 to 0.4 s later, so overlapping the two would save a third (extrapolated).
A stock client would not notice, since it indexes that pack for half a minute.
