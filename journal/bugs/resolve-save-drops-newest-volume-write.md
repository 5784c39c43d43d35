# resolve-save-drops-newest-volume-write

**Found by** an independent test by a model.

**Symptom.** Another program wrote one chunk of a replica twice, with a client's write between them. `move resolve --save`
saved the first modification, deleted the old copy with the second, and exited with 0.

**Cause.** `DivergedVolume` put every saved chunk over the image, assuming that the image still held the client's write
there. Of several saved versions of one chunk it exported the last and mentioned no other.

**Fix.** A saved chunk replaces the image's only if that matches its stored hash, so the saved volume has the newest
modification. Every other version is reported as a difference that cannot be saved: the old copy is kept, the command
exits with 1, and it names the file.

**Rejected.** One saved volume for each version of a chunk: their number has no bound.

**Test.** `OverwriteGuardTest.newestModificationIsExportedAndAnEarlierOneIsReported` fails without the fix. In the original
case the command now keeps the old copy.

**Cost.** After a chunk was modified twice, the operator needs `--discard` after `--save`.
