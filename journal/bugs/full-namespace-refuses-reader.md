# A full namespace refused a second connection to a volume, and trims

**Found by** an independent test by a model.

**Symptom.** The handshake of a second connection timed out, even if it only wanted to read. A trim, which frees space, failed.

**Cause.** The gateway checks its session with an empty write, and storage refused every write to a volume before reading its body.

**Fix.** Storage reads a volume's batch first, and accepts it if it is empty or only zeroes whole chunks.

**Tests.** `DiskSpaceLimitTest.fullNamespaceAcceptsASecondConnectionAndATrim`.
It fails if a volume's write is refused before its body: the handshake times out.

**Cost.** A full namespace parses each batch before it refuses it. A refused write still fails with EIO, not ENOSPC. That was [fixed later](full-namespace-reports-eio.md).
