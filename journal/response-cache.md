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

At first every pack was withheld until it was complete. Members do not produce equal bytes, so a clone that had received part of one [failed if its node exited](bugs/clone-not-resumed.md).
To continue it, the client must have only whole entries, and the rest must have exactly the number of objects that the pack's header announced.

| Option | Assessment |
|---|---|
| Stream only if two members have equal packs | A merge or a repack can end that before the failure. Not built |
| After a failure, index the spooled prefix and repeat the request without those objects | Costs nothing until then, but the gateway would have to resolve deltas, and the next selection may have another size. Not built |
| An id beside each entry | The earlier prototype. It added 15% to the response, and a new tag changed the count |
| **All ids first, and a checkpoint between entries every 4 MiB** | Chosen. The ids fix the count, and the remaining entries are a request that members of 0.3.0 already answer for a damaged peer |

A checkpoint names the next index and the bases that were written ahead of it. Clients read the spool up to the last checkpoint, so a large entry is withheld whole. A thread of its own fills the spool, so no client delays it.
After a node failure that thread hashes the prefix, requests the rest at once, and appends the trailer. If the spool fills instead, each client reads the prefix and then requests the rest itself, which fails if the repository was deleted or its commit pruned by then.

Three kinds of pack are still withheld. Below 16 MiB they are on the heap. A tag that only `include-tag` selected could be pruned before the second request, although the first could still be answered.
And the list of ids must fit a member's pool for requests. For these, the request that came first receives the response; if its client leaves or stalls for 10 s, a waiting one takes over.

`e601846c` and `ff022f1a` ran alternately on [the quiet machine](reachability-index.md#beside-git-in-one-run), three times each:

| | Withheld | With checkpoints |
|---|---|---|
| 16 equal clones | 1.17, 1.25, 1.16 s | 0.89, 0.84, 0.86 s |
| The same, as a multiple of git's speed | 1.59, 1.68, 1.59 | 2.23, 2.14, 2.05 |
| One clone | 1.93, 0.88, 0.78 s | 1.39, 0.63, 0.69 s |
| `blob:none` | 232, 219, 196 ms | 229, 231, 235 ms |

**The cost** is the last row: the ids are read and sent before the first entry, which for a pack of small objects takes longer than the overlap saves. Sending them between the entries would not help, since a checkpoint needs all of them.
Omitting checkpoints below some mean entry size would; that was not tried.

With redis pushed in eight parts, a member was killed in each of five rounds of three equal clones. Four rounds resumed at a checkpoint, and `git index-pack` accepted all five packs.
An independent run completed 110 of 110 stock clones of 57 MiB, over HTTP and SSH, across 18 kills, freezes, partitions, moves, repacks and prunes. A full spool was tested only in `GrowingPackTest`.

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

## The rules in 0.4.0

The leader admits each streamed read and names a version. The first of these then supplies a response that is at least as new:

| Origin | Condition |
|---|---|
| The gateway's cache | An equal request to the same copy, with the same visible refs, is in progress or was answered. A ref listing needs the same version. A pack outlasts pushes that change no tag and no policy |
| The leader | It serves no other read |
| The member with the fewest reads | A follower must have that version and respond within 300 ms. Otherwise the leader serves the read, and the gateway avoids that follower for 5 s |

A response stays cached for 10 s, or for 5 minutes after a repeated use. The cache has 12% of the heap for responses of up to 16 MiB, and a quarter of `gateway.maxSpoolSize`; it yields both to requests in progress.
