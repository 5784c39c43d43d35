# stale-attachment-accepts-flush

**Found by** a model that read the code.

**Symptom.** `FLUSH` and `NBD_OPT_INFO` succeeded on a stale attachment. The export of a closed volume said only "failed with error 5".

**Cause.** Neither request, nor the handshake of a read-only export, asked storage.

**Fix.** All three read the fence, which storage refuses like any read. `ReadRequest.omits_content` keeps that read off the replica, so damage cannot fail it. The refused handshake carries the cause.

**Tests.** `NbdFencingTest.staleAttachmentCannotFlush`, `NbdServerTest.refusesInfoAndAReadOnlyConnectionForAStaleAttachment`, `ConcurrentExportTest.exportOfAClosedVolumeNamesTheCause`.

**Cost.** A flush takes one linearizable read, and like a read-only handshake waits for an unavailable namespace. Speed was not measured.
