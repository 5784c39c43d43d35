# export-fails-without-write

**Found by** an independent test by a model.

**Symptom.** `volume export` deleted its image if a client merely connected. Reading showed two more faults: it did the same if its check met a cutover,
and the image had its final name before the check.

**Cause.** It compared versions, which an attach, a new session and the empty write that tested a session all raise. Between `Seal` and `Activate` no copy is current.

**Fix.** A copy's `contentVersion` is its version less both numbers of its fence, and a session is tested with a read. A digest would miss a write that was undone.
The command waits up to 2 min for a current copy, and checks before it renames the image.

**Tests.** `ConcurrentExportTest.exportIgnoresAnAttachAndConnections`, `VolumeVersionTest`. The original case passes.

**Cost.** One API field. Closing and reopening during an export, or a second connection through an older gateway, still counts as a write.
