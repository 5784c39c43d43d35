# On tmpfs, the sweep deleted an old volume that was edited through a mapping

**Found by** an [independent review](../deletion-review.md). No release had the bug.

**Symptom.** A program mapped the `data` file of an old replica on tmpfs, read a page, wrote it and unmapped it. The move became COMPLETED, and the edit was deleted.

**Cause.** The sweep skips the blocks if the files' change times equal those of the last full check. A disk file system maps a clean page as read-only, and the fault of the first
write sets the change time. tmpfs has no writeback, so the read already maps the page as writable, and the write causes no fault.

**Fix.** A full check keeps a stamp only on ext4, XFS and Btrfs, each of which passed the same 18 edits. Elsewhere the sweep reads the blocks. A list of the file systems
that are known to fail was rejected: an overlay hides the type below it.

**The same gap before the unlink.** The comparison between a member's report and its unlink missed such a write too, as in 0.3.0. On tmpfs, ramfs and overlays that stamp now also hashes the content (`FileStampTest`).

**Test.** `IdleVolumeTest`. Its first version passed without the fix: a volume that was written before its member was killed was reread anyway, probably because
the first check removes the inherited dirty marker after the stamp is taken. The test now creates the volume after the restart.

**Cost.** One lookup of the mount table for each full check of an idle volume of 1 MiB or more. Not measured.
