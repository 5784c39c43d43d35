# One slow shallow clone blocked those of other repositories

**Found by** an independent test by a model.

**Symptom.** Beside a slow `git clone --depth=1` of an 85 MiB file, a shallow clone of another repository received neither data nor keepalives.

**Cause.** The slow response kept three times its largest object in the response pool until its end, and a wait for that pool had no listener.

**Fix.** A response keeps [one copy or a slice](slow-shallow-clones-block-pushes.md), only while that object is sent. A wait for the pool sends keepalives, and so notices a disconnected client.

**Test.** `FetchMemoryTest`, for the memory. Without the keepalives, its `keepaliveEndsAWaitForResponseMemoryAfterADisconnect` never leaves the wait.

**Cost.** As for the other fix.
