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
