# A failed fsync in a merge did not halt the node

**Found by** an independent test by a model.

**Symptom.** The write of a merge's state record failed, and the node only logged a warning. The next open read that record from the page cache
and deleted the merge's inputs. After a reboot the record on the disk listed the deleted packs.

**Cause.** Only a flush halted after a failed fsync. Merges, the scrub, restores and payloads reported it like any other error.

**Fix.** In a node's process, `DurableFiles` halts on every failed fsync, so no caller can forget to. An open
[makes a record without a mark durable](failed-fsync-trusted-after-restart.md).

**Tests.** `SyncFailureTest`, `PageCacheRecoveryTest`.

**Cost.** A failed fsync of a payload or of an inbound copy now halts the member, which formerly discarded the file and continued.
