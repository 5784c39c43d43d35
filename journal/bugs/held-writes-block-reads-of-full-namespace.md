# Held writes blocked the reads of a full namespace

**Found by** an independent test by a model.

**Symptom.** A namespace was below its reserve, and 120 of its volumes each had 16 writes of 1 MiB in flight. Reads of 1 or 2 MiB from another of its volumes waited until those writes timed out or space returned.

**Cause.** A gateway keeps the memory of a write that it holds for lack of space. Such writes took the namespace's whole share of `nbd_payloads` and of its headroom.

**Fix.** Partial. The writes of a namespace have one owner within its share, so they leave a quarter of it, less the headroom that they use. That is 7% of the pool, or about 69 MiB with a heap of 3 GiB.

**What remains.** A read still waits if it exceeds that remainder, or while other namespaces hold enough to shrink the share to what the writes already have, as a second full one does.
A separate share for reads would avoid that, but one unavailable namespace would then hold fifteen sixteenths of the pool.

**Test.** `PayloadMemoryTest`. `heldWritesOfTwoNamespacesLeaveMemoryForReads` is expected to fail.

**Cost.** The writes of one namespace, volume or connection get a quarter less memory.
All writers of a namespace also share one turn against its readers. Beside readers that filled the share, an independent test by a model measured 65 MiB for each writer instead of 123, and with a heap of 1 GiB 68 instead of 209 (one run each, on a shared machine).
By reading, one volume's reads and writes together can hold about 89% of the namespace's share, not three quarters.
