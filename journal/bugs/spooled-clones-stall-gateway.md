# Spooled clones stalled a gateway

**Found by** an independent test by a model.

**Symptom.** During 48 clones on a gateway whose disk wrote 50 MB/s, NBD writes to another namespace took up to 3.9 s, and `/readyz` 2.8 s.

**Cause.** Spools did their file I/O on the request's virtual thread, which keeps its carrier meanwhile. Pushes and slow NBD uploads did the same.

**Fix.** All of them use `SpoolFile`, whose calls run on `WorkerThreads`. A response whose spool is smaller than one write no longer rotates through it:
with a handoff for each few bytes, `SpoolFactoryTest` had not finished after three minutes.

**Test.** `SpoolTest.virtualThreadsDoNoFileIo`.

**Cost.** A thread handoff for each call of up to 64 KiB, not measured, and [up to 64](frozen-spool-halts-gateway.md) platform threads that wait for the disk. Clones still run at the speed of that disk.
