# volume-writes-exhaust-leader-heap

**Found by** an independent test by a model.

**Symptom.** With 120 volumes that each had eight 1 MiB writes in flight, a leader with a heap of 1 GiB exited with `OutOfMemoryError` within seconds.

**Cause.** The parser allocated a write's whole length before it read a byte, and the leader reserved memory only after 256 KiB. Each refused write had thus allocated everything.

**Fix.** The parser announces each length to the body's `BodyMemory` first. Above 256 KiB in all, that reserves what the commit will need, or refuses the write, which its gateway holds.

**Tests.** `BlockWriteTest` and `WriteMemoryTest.announcedBuffersAreReservedBeforeTheyAreFilled`. The original case passes, also with 4 MiB writes, and with 300 volumes on the default heap.

**Cost.** A write above 1 MiB holds its reservation from the start of its transfer. Speed was not measured.
