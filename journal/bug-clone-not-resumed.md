# clone-not-resumed

**Found by** a model's review; it was a documented limit.

**Symptom.** If a storage node exited during a clone and the next leader had merged its packs differently, git failed with `early EOF`. It got no wrong data, and a repeat succeeded.

**Cause.** The gateway resumed at a byte offset. A response copies stored entries in the order of the packs, and members merge independently.

**Fix.** The gateway withholds a pack or a ref listing on its disk until it is complete (`ResponseSpool`), so the next leader's response can replace it. These were rejected:

| Option | Obstacle |
|---|---|
| An order that depends only on the objects | It does not suffice. A merge keeps an object whole or as a delta depending on its inputs, a push changes the included tags, and free memory decides about offset deltas |
| Resume at an object | The client may have a part of an entry, which no other member need store. The gateway would have to inflate every response to find and withhold entries, and learn their ids from the node |

**What remains.** A response that finds [no space](../docs/request-path.md#resumed-reads) is streamed and resumed as before. The gateway cannot withhold what it cannot store, and a refusal would fail every such clone instead of a few.
A pack without a side band is streamed too, because no keepalive could be sent for it.

**Test.** `RollingRestartAcceptanceTest.cloneThatReceivesItsPackNeedsNoStorageNode`, and the `replacesASpooled` cases of `ResumableReadTest`. `RepeatedResponseTest.responseDoesNotDependOnMerges` is expected to fail.

**Cost.** A clone's first byte waits for its last to reach the gateway, whose disk holds it until the client has read it. Responses can take three quarters of `gateway.maxSpoolSize` from pushes.
`bench clones` ran twice with each version, in tmpfs, on a shared 32-core host with a load average of 64 to 152. Its second and third rounds gave:

| | Time, as a multiple of git's | CPU time per clone of 315 MB |
|---|---|---|
| Streamed | 0.90–1.19 | 1.9–2.1 s |
| Spooled | 1.11–1.54 | 2.3–2.7 s |

The cost on a real disk, and to other requests that use that disk, is not measured.
