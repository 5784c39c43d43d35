# A client's own write is saved as unexpected data after a power loss

**Found by** an independent test by a model.

**Symptom.** A member lost power just after it had applied a volume write, and caught up by a state transfer. It kept the write in `saved/`, so a later drain was BLOCKED until an operator removed the file. Nothing was lost.

**Cause.** The write's data reached the disk, but its hashes and its unsynced write intent did not. The stored commit index lags, so redo did not apply its log entry. `SavedImages` excused only the chunks of write intents.

**Fix.** `SavedImages` also omits a chunk that holds the new or the previous data of an uncommitted change in the member's log. It compares hashes, so another program's write to the same chunk is still saved. So is a chunk that was [torn between sectors](torn-chunk-diverges-move.md) and has no write intent.

**Cost.** A restore parses the replica's uncommitted changes.

**Test.** `VolumeRestoreTest.copyOfModifiedDataHasOnlyTheEditOfALoggedWriteWithoutAnIntent`.
