# Nodes started on ext4 without a journal

**Found by** the [power-loss runs](../power-loss.md#ext4-without-a-journal-is-unsafe).

**Symptom.** After a power loss and `e2fsck`, correctly synced files were damaged on several members at once.

**Cause.** No sync is missing. The file system reuses an inode before the deletion of its previous owner is on disk, and `e2fsck` may keep the deleted owner.
Nothing kept a deployment from using it.

**Fix.** A storage or directory node reads the file system's `journal_task` in sysfs, and refuses to start without a journal. `storage.allowUnjournaled` permits it.

**What remains.** A node that advertises a loopback address starts anyway, because the demo and local clusters must run on development machines with such a root file
system. Without sysfs nothing is detected.

**Failed attempts.** A probe on a loop image deleted eight files, created and fsynced four directories and four files that reused their inodes, copied the mounted image, and ran `e2fsck -fy`
on the copy. The damage needs no skipped `e2fsck`: all four files were lost whenever the new directory was older than that of the deleted ones, and none with a journal.

| Remedy | Result |
|---|---|
| An fsync of the directory after each deletion, or `chattr +D +S` on the data directory | Nothing was lost after the probe's own deletions. All four files were lost after deletions outside the data directory, as by another program |
| `syncfs` after each creation | The four files survived. But a file that was being replaced by a rename held another program's data, which had reused its inode |
| `chattr +D` on every data directory, in `check-power-loss` with seed 3, whose flushes may use `syncfs` | After nine power losses the nodes had reported 78 damaged or unreadable replicas, with 16 copies affected on several members. The run was stopped before its history check |

`chattr +D` with a `syncfs` at every durable step was not tried in the product. It would flush a development machine's whole root file system for each step,
and protect nothing that is mounted without `e2fsck` after a power loss during one.

**Tests.** `JournalCheckTest`. Its `localNodeNeedsAJournal` is expected to fail.

**Cost.** A deployment on such a file system stops at its upgrade until it has a journal or the setting.
