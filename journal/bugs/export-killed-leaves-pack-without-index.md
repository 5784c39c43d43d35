# A pack without an index blocked every later export

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After a kill between the renames of a pack and its index, each run failed with "the export lacks the object".

**Cause.** The repeated pack has the same name, and JGit then keeps the existing file and discards the new index.

**Fix.** Before it adds a pack, the exporter indexes each pack that has no index. Deleting it instead would lose objects if the index was lost in another way.

**Test.** `BackupRestoreTest.indexesAPackThatAKilledExportHasLeft`.

**Cost.** None.
