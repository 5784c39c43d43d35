# concurrent-pushes-exhaust-heap

**Found by** the developers, as an [`OutOfMemoryError` on a heap of 355 MiB](../launcher.md#heaps-of-many-local-nodes); reproduced and traced by a model.

**Symptom.** An import of 36,500 resources crashed two successive leaders. The count was not the cause, and neither was the small heap: 512 concurrent
pushes of 520 to 1,000 KiB through 8 gateways did the same with the supported 1 GiB. The namespace was then without a majority.

**Cause.** Heap dumps showed three kinds of memory outside the budget:

- A write reserved memory only after its body had been read and validated. In one dump, 466 validated pushes waited for the budget's monitor, with their packs.
- The reservation covered one copy of the content, but the prepared write and the body of its change are two.
- An inline pack kept its buffer of 1 MiB, which takes two regions of G1 in heaps of up to 2 GiB.

**Fix.** `WriteMemory` reserves 2 MiB once 256 KiB of a body have been read, and twice the change's size until its commit. A write that does not fit
is refused before its validation, and its gateway holds it. `PackSpool` keeps no unused capacity, and drops its buffer when it spills.

Single runs, at load averages of 90 to 190. The changes were applied to the classes of one build.

| Build | 36,500 resources, 355 MiB | 512 concurrent pushes, 1 GiB |
|---|---|---|
| Before | Two members crashed | Two members crashed |
| Twice the reservation (failed attempt) | One crashed | |
| + no unused capacity (failed attempt) | | None crashed; one with pushes of 520 to 560 KiB |
| + the reservation for reading | None crashed, and the import passed | None crashed with 520 to 560 KiB. The load ended when a push was refused as `OVERLOADED` after 20 s |

**Tests.** `WriteMemoryTest`, `PreparedWriteMemoryTest`. None covers the capacity of the spool's buffer. The budget still does not count G1's rounding of
arrays above half a region, or bodies of up to 256 KiB before their validation ends.

**Cost.** Half as many bytes can wait for their commit: 8% of the heap. A streamed inline pack is copied once more. The effect on throughput was not measured.

## The host's memory in a drain to 59 namespaces

That run was not repeated. Its 177 destination nodes had [about 550 MiB each](../scale-runs.md#one-host), which is 95 GiB of the host's 125, and within each node's heap limit.
In a drain of 36,500 resources to two namespaces with heaps of 1 GiB, no node crashed, and the storage nodes ended with 690 to 1,320 MiB resident and at most 87 threads.
The manual states that a local cluster can overcommit its host. The directory's growth in a soak [levelled off](../soak.md#thirty-minutes-at-41f4429) on the member that was traced.
