# A storage node waited for other programs' unflushed data

**Found by** an independent test by a model.

**Symptom.** After another program had written 600 MiB to a slow shared file system, a restart took 79 s, although an fsync there took under 0.5 s.
Inbound moves stalled in the same way.

**Cause.** The start called `syncfs` to flush what a killed predecessor had left, and a caller waited for its shared round without a limit.

**Fix.** The start syncs each path of the data directory. If that takes over 0.5 s it also begins a `syncfs`, and ends when either has finished. A running node
waits at most 3 s for a round, and then uses fsync until that round has ended.

With the fix, the original case starts in 2 s (one run).

**Tests.** `StartupSyncTest`, `FileSystemSyncTest.callersUseFsyncWhileARoundIsSlow`. No test covers the call from a node's start.

**Cost.** A node with many files starts 0.5 s later. A flush that outlasts its round does its work twice. A process cannot exit while one of its threads is in `syncfs`.
