# A crash during a checkpoint leaves its temporary file

**Open.** Nothing is lost, and the file is never read.

**Symptom.** A member was stopped six times while it wrote a checkpoint of 3,000 copies. Each of the two kills left a `.checkpoint*.tmp` in the data directory, which later starts and checkpoints kept.
Such a file is at most as large as a checkpoint, and keeps the records of resources that are purged later.

**Cause.** `DurableFiles.replace` gives each temporary file a new name, and `CheckpointStore` deletes only `checkpoint.received` and `checkpoint.repair` at a start.
0.3.0 has the same code. A streamed checkpoint builds its records while the file exists, so a crash is now more likely to leave one.

**A fix.** The constructor of `CheckpointStore` deletes these files too.

**Test.** `CheckpointStoreTest.startDeletesTheTemporaryFileOfAnInterruptedCheckpoint` is expected to fail.
