# descriptor-shortage-halts-node

**Found by** a review of the code by a model, and reproduced by lowering the descriptor limit of a namespace's members with `prlimit` under volume writes. An independent test by a model found it in directory members too.

**Symptom.** All three members halted with `cannot write the Raft log` and `Too many open files`.

**Cause.** Any failure of a log or checkpoint write halts the node, including that of the open of a new file, which has changed nothing.

**Fix.** These opens are repeated for up to a minute, as writes are on a full disk, and a directory member reopens its database. To Raft that is a slow disk. In the same run with a shortage of 45 s,
no member halts, no write fails, and every write is read back. A longer shortage still halts, on purpose: only a restart frees leaked descriptors.
So does a shortage between the two renames that install a rebased replica, which the next start completes.

**Test.** `DescriptorShortageTest`.

**Cost.** A member that leaks descriptors stalls for a minute before it restarts.
