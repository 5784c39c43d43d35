# clone-not-resumed

**Found by** a model's review; it is a documented limit.

**Symptom.** If a storage node exits during a clone and the next leader has merged its packs differently, git fails with `early EOF`. It gets no wrong data, and a repeat succeeds.

**Cause.** The gateway resumes at a byte offset. A response copies stored entries in the order of the packs, and members merge independently.

**Fix.** None. These were considered, and none was built:

| Option | Obstacle |
|---|---|
| An order that depends only on the objects | It does not suffice. A merge keeps an object whole or as a delta depending on its inputs, a push changes the included tags, and free memory decides about offset deltas |
| Resume at an object | The client may have a part of an entry, which no other member need store. The gateway would have to inflate every response to find and withhold entries, and learn their ids from the node |
| Spool the whole response in the gateway | It would work, but every clone would wait for its last byte and need its size on the gateway's disk, 40 GB for the largest |

**Test.** `RepeatedResponseTest.responseDoesNotDependOnMerges`, which is expected to fail.

**Cost.** None.
