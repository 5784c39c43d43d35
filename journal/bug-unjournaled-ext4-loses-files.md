# Nodes started on ext4 without a journal

**Found by** the [power-loss runs](power-loss.md#ext4-without-a-journal-is-unsafe).

**Symptom.** After a power loss and `e2fsck`, correctly synced files were damaged on several members at once.

**Cause.** No sync is missing. The file system reuses an inode before the deletion of its previous owner is on disk, and `e2fsck` may keep the deleted owner.
Nothing kept a deployment from using it.

**Fix.** A storage or directory node reads the file system's `journal_task` in sysfs, and refuses to start without a journal. `storage.allowUnjournaled` permits it.

**What remains.** A node that advertises a loopback address starts anyway, because the demo and local clusters must run on development machines with such a root file
system. An application cannot make that file system safe: another thread or program can reuse the inode before any sync. Without sysfs nothing is detected.

**Tests.** `JournalCheckTest`. Its `localNodeNeedsAJournal` is expected to fail.

**Cost.** A deployment on such a file system stops at its upgrade until it has a journal or the setting.
