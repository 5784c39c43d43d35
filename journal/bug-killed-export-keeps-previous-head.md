# A killed bare export had new refs and the previous HEAD

**Found by.** It was a documented limit; a model's review listed it as a bug.

**How it showed.** A restore after a kill between the two replacements gave a version that never existed.

**Cause.** Git stores the refs and HEAD in two files.

**Fix.** The exporter first records the new HEAD with the hash of its refs (`PendingHead`). A restore reads that, and the next export applies it. Stock git still sees the previous HEAD until then. Only an exchange of whole directories would prevent that, which NFS does not offer; it was not attempted.

**Test.** `BackupRestoreTest.restoresTheHeadOfAnExportThatWasInterruptedBeforeWritingIt`.

**Cost.** One more durable file when the default branch changes.
