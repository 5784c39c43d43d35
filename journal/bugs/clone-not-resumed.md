# clone-not-resumed

**Found by** a model's review; it was a documented limit.

**Symptom.** If a storage node exited during a clone and the next leader had merged its packs differently, git failed with `early EOF`. It got no wrong data, and a repeat succeeded.

**Cause.** The gateway resumed at a byte offset. A response copies stored entries in the order of the packs, and members merge independently.

**Fix.** The gateway withholds a pack or a ref listing on its disk until it is complete (`ResponseSpool`), so the next leader's response can replace it. These were rejected:

| Option | Obstacle |
|---|---|
| An order that depends only on the objects | It does not suffice. A merge keeps an object whole or as a delta depending on its inputs, a push changes the included tags, and free memory decides about offset deltas |
| Resume at an object | The client may have a part of an entry, which no other member need store. The gateway would have to inflate every response to find and withhold entries, and learn their ids from the node |

Large packs have since been [sent while they are spooled](../response-cache.md#sending-while-receiving), up to an entry after which any member can continue.

**What remains.** A response that finds [no space](../../docs/request-path.md#resumed-reads) is streamed and resumed as before. The gateway cannot withhold what it cannot store, and a refusal would fail every such clone instead of a few.
A pack without a side band is streamed too, because no keepalive could be sent for it.

**Attempt at the remainder.** A prototype resumed at an object, and was not kept. The node announced each entry's id in a fourth side band and wrote no offset deltas. A splicer forwarded only whole entries, withholding up to 1 MiB,
recorded their ids and computed the pack's SHA-1. The repeated request listed those ids, and the next member omitted them. It had to begin with an entry that was sent in part, whose prefix the splicer compared.
The splicer ran in a test with two stores that had merged differently, not in the gateway. `git index-pack --strict` and `git rev-list --objects` checked each result.

| Case | Cuts | With an equal prefix | Completed by the prototype |
|---|---|---|---|
| This project's history, 27,208 objects in 6 packs against 4 | 10 | 0 | 10 |
| A blob of 4 MiB that one member sends as a delta, and the other whole | 20 | 0 | 5, those in its first MiB |
| An annotated tag is pushed before the repeat | 3 | 0 | 0 |

The second case fails because the client has the start of a zlib stream that the next member does not send. The third fails because the client has the old object count; omitting new tags would fix that.
The history's response grew by 15% between node and gateway, and its pack by 3%. The gateway would also keep at least 20 bytes for each object, when its spool has no space.

So a fix for most clones is possible, but this one is incomplete, and changes the framing of every fetch. It also lacked a negotiation with older members, ids for the entries of `PeerContinuation`, and a memory budget.
Sending every object above 1 MiB whole, in one fixed encoding, might close the second case; that was not tried.

**Test.** `RollingRestartAcceptanceTest.cloneThatReceivesItsPackNeedsNoStorageNode`, and the `replacesASpooled` cases of `ResumableReadTest`. `RepeatedResponseTest.responseDoesNotDependOnMerges` is expected to fail.

**Cost.** A clone's first byte waits for its last to reach the gateway, whose disk holds it until the client has read it. Responses can take three quarters of `gateway.maxSpoolSize` from pushes.
`bench clones` ran twice with each version, in tmpfs, on a shared 32-core host with a load average of 64 to 152. Its second and third rounds gave:

| | Time, as a multiple of git's | CPU time per clone of 315 MB |
|---|---|---|
| Streamed | 0.90–1.19 | 1.9–2.1 s |
| Spooled | 1.11–1.54 | 2.3–2.7 s |

The cost on a real disk, and to other requests that use that disk, is not measured.
