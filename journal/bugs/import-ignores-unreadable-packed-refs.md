# An unreadable packed-refs counted as empty

**Found by.** An independent test by a model, on separate processes.

**How it showed.** With EIO on the source's `packed-refs`, a repeated import deleted every packed ref in mover, with exit status 0.

**Cause.** `Files.exists` returns false on any error.

**Fix.** `PackedRefsFile`, which storage nodes use too, and the importer's tests of the baseline, the configuration, `shallow`, the alternates, the hooks and the fence's files now throw on every error but ENOENT.

**Test.** `SourceIdentityTest.refusesAnUnreadablePackedRefsFile`, in which the error is ELOOP.

**Cost.** None.
