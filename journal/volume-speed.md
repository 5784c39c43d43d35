# The speed of volumes

## Problem

On a quiet machine, 4 KiB writes at depth 32 reached 3,907/s against a target of 10,000, sequential writes 16% of the raw
3-way rate against 40%, and 4 KiB reads 14,553/s against `qemu-nbd`'s 21,078.

Unless stated, the figures below come from fio against one namespace and one gateway, on a 32-core VM whose cores and disk
ran other builds and benchmarks (load average 40 to 130). A run lasted 2 to 6 s. A temporary switch changed one thing in
the running cluster, so compare figures only within a row or a table. [performance.md](one-host-runs.md#volumes) has the result.

## Small writes

The first guess, hashing, was wrong: a chunk is 4 KiB, only the leader hashes it, and that took 2% of its CPU. The path is
bound by latency. The log has one entry in flight, so a client's 32 writes split into two groups that each waited for two commits.

| Gateway policy | Writes/s | Leader CPU per write |
|---|---|---|
| 4, 2 or 1 batches in flight, sent at once (one run each) | 5,487, 5,025, 4,558 | 223, 216, 199 µs |
| 4 batches, sent at once (three alternating runs) | 4,099, 4,536, 5,665 | 298, 245, 197 µs |
| **Gather: wait for the batch in flight, then for the replacements of its writes** (the same runs) | 5,583, 6,834, 9,150 | 150, 129, 89 µs |

One batch in flight is not enough by itself: the first replacement leaves alone and the other 31 wait for it. The gathering
costs an open-loop writer up to half a commit, and only if it has several writes outstanding.

| Writeback of small writes (one run each) | Writes/s | p99 |
|---|---|---|
| Only at a checkpoint, up to 192 MiB dirty | 5,184 | 22.4 ms |
| `sync_file_range` after each MiB (chosen at first) | 5,025 | 13.7 ms |
| After each 128 KiB | 5,379 | 12.4 ms |

After a sequential read with readahead, the leader spent 248 and 256 µs on a write, and 176 and 164 µs without readahead,
while the followers' cost stayed the same. Readahead creates large folios, which is the presumed cause; these were two clusters, and the first also had larger G1 regions. Without readahead a cold
buffered sequential read fell from 965 to 241 MiB/s, so long reads are now direct: 1,008 and 1,056 MiB/s. The price is that they
never hit the page cache (1,081 and 1,172 MiB/s), and that they do not warm it for small reads.

## The timeline of a small write

The rate stayed at 5,407/s at depth 32 and 279/s at depth 1. The target needs a round trip of 3.2 ms for 32 writes. One such round trip, from
`perf record -e raw_syscalls:*` on 8 cores:

| Stage | ms |
|---|---|
| Gateway reads 32 requests and sends the batch | 0.7 |
| Leader parses and hashes it | 0.5 |
| Leader reads 32 pages of hashes and their sums | 0.5 |
| Leader serializes, proposes and sends the entry | 1.0 |
| Follower parses it | 0.3 |
| Follower writes and syncs it | 0.5 |
| Acknowledgement, commit, apply and response | 1.1 |
| Gateway replies, and fio submits again | 0.8 |

**The guesses about waits were wrong.** No stage waits for the 5 ms deferral, for the previous apply or for a read of a chunk, and a thread
wake-up takes 20 to 100 µs. Most of the time is Java code with a flat profile. That code runs once per commit, about 200 times a second, so it
stays in the JIT compiler's profiling tier for the whole benchmark. Depth 1 alone took 3.3 ms, so more entries in flight would not reach the target either.

| JVM options (one run each on 8 busy cores) | Depth 1, p50 | Leader CPU per write | Depth 32, writes/s in a second job |
|---|---|---|---|
| Default | 3.29 ms | 2.5 ms | 6,040 |
| `-XX:-AOTReplayTraining` | 2.90 ms | 2.4 ms | 6,607 |
| Lower thresholds | 1.93 ms | 1.5 ms | 7,719 |
| Both (two runs) | 1.45, 2.28 ms | 1.2, 1.6 ms | 8,392, 6,754 |
| No replay, C2 only after 300 calls, default inlining | 1.65 ms | 1.3 ms | 7,929 |

The lower thresholds are `-XX:Tier4InvocationThreshold=500 -XX:Tier4MinInvocationThreshold=100 -XX:Tier4CompileThreshold=2000
-XX:Tier3InvokeNotifyFreqLog=7`. On a quiet 32-core machine they gained less. Three alternating runs, jobs of 3 to 4 s in this order, in writes/s:

| Job | `2786901` | `3c3c63e` with the lower thresholds |
|---|---|---|
| Depth 32 | 4,521, 7,571, 5,060 | 6,291, 7,557, 7,304 |
| Depth 1 | 434, 545, 383 | 544, 617, 704 |
| Depth 32 again | 5,826, 6,615, 6,975 | 6,752, 7,173, 7,272 |
| **Writeback after each 64 KiB** | | 7,968, 8,287, 8,823 |
| Writeback after each MiB again | | 7,420, 8,151, 8,171 |
| No writeback, which only defers the work | | 8,189, 8,360, 10,023 |

The thresholds are not the default: the ranges overlap, and their cost in a drain, where every node compiles at once, was not measured.
`MOVER_NODE_JAVA_OPTIONS` sets them. Writeback after 64 KiB gains 2 to 8% over the job that followed it, and lowers p99 from 8.7–9.8 to 7.5–8.7 ms.
`3c3c63e` also saves one copy of each page of hashes, which was not measured alone.

**The target is missed.** In the trace one `sync_file_range` of about 256 pages took 4.8 ms. At that rate (extrapolated), 10,000 writes/s on three replicas
occupy a shared disk for 56% of the time, and their three logs for another 43%.

## Small reads

Each read was a call with its own thread wake-ups. Hashing was 3% of the leader's profile.

| Calls in flight (one run each, 30 cores) | Reads/s | CPU per read: gateway, leader |
|---|---|---|
| 32, with one read each | 22,568 | 271, 211 µs |
| 1 batch | 17,808 | 45, 33 µs |
| 2 batches | 24,689 | 58, 42 µs |
| 4 batches | 23,072 | 75, 55 µs |

Batching mainly saves CPU. The limit is 3, between the two best. Storage serves a batch on one thread, so it first asks the
kernel to prefetch every range, which keeps cache misses concurrent.

## Sequential writes

| Change | Without | With |
|---|---|---|
| Worker threads write the data, so the next change does not wait for the disk | 142, 119 MiB/s | 186, 175 MiB/s |
| Direct I/O from huge pages; median of one 1 MiB write in a test program | 1.26, 0.80, 0.57 ms | 0.39, 0.46, 0.40 ms |
| A log write buffer of 6 MiB instead of 1 (too few runs to keep) | 219 MiB/s | 273, 247 MiB/s |
| G1 regions of 16 MiB, with that buffer (not kept) | 273, 247 MiB/s | 257, 275 MiB/s |
| Batches of 1 MiB, 16 in flight (not kept) | 186, 175 MiB/s | 207, 150 MiB/s |
| Batches of 2 MiB, 8 in flight (not kept) | 186, 175 MiB/s | 222, 148 MiB/s |

The log's direct writes took 2.6 ms for each MiB, which led to the second row. The virtio queue has 256 descriptors and a
request needs one for each physically contiguous piece, so one MiB of small pages can fill it.

Short runs and trims also go to the worker threads. On ext4 a direct read holds the file's lock, so a buffered write on the
apply thread could otherwise make a whole namespace wait for a move's read.

**What limits it now.** A 4 MiB entry passes through its stages one after another. A wall-clock profile at 244 MiB/s gives, for each
MiB, about 0.7 ms for the leader's decision and three serializations, 1.3 ms for the transfer and 1.4 ms for the follower's checksum,
copy, write and sync, out of 4.1 ms. The host's BBR congestion control doubles the transfer on loopback: 0.67 and 0.70 ms for each MiB
in a test program, against 0.38 and 0.35 ms with CUBIC. Two designs would overlap the stages; neither was built.

| Design | What it needs |
|---|---|
| Several entries of one volume in flight | Decisions against uncommitted changes; a guard that names the previous entry, because another leader can reach the same base version; several requests in flight to each follower. The follower's 2 ms for each MiB would then be the limit |
| Data as payloads outside the log | Each byte read back at apply, a file for each batch, and its deletion, measured at 0.7 ms for each MiB with `discard` |

## All changes together

Three alternating runs on 8 cores at a load average of 180 to 240. "After" is `a8b5b87`, which also has the log's own changes.
Small writes were measured in the second of two 4 s jobs. "Before" read small blocks with readahead, which warms the cache sooner.

| | Before | After | Leader CPU per request, before | After |
|---|---|---|---|---|
| 4 KiB writes/s, depth 32 | 3,343, 4,115, 3,738 | 4,977, 4,397, 4,906 | 411, 351, 340 µs | 182, 192, 171 µs |
| 4 KiB reads/s, depth 32 | 13,499, 13,440, 15,815 | 19,347, 16,880, 14,453 | 201, 195, 170 µs | 72, 79, 67 µs |
| Sequential write, MiB/s | 146, 129, 145 | 186, 225, 142 | 9.3, 10.4, 9.1 ms | 8.3, 8.0, 7.8 ms |

No target was reached on this machine, and no run on a quiet one was made. One `bench peers` run gave 233 MiB/s beside a raw 3-way
rate of 408 MiB/s. That ratio of 57% exceeds the bound of 50%, so the raw figure was disturbed and the ratio is not evidence.

## Moving a sparse volume

Restore to an empty directory, verify and delete of an 8 GiB volume, in one process with the source, on ext4. Times are medians,
of three alternating runs where three are given. Bytes read include the source's and those from the page cache.

| Data | Restore before, ms | After, ms | Read before, after | Verify before, ms | After, ms | Read before, after | Delete, ms |
|---|---|---|---|---|---|---|---|
| 64 KiB | 7.9, 8.2, 7.8 | 6.3, 7.0, 6.4 | 1,048, 160 KiB | 2.3, 2.3, 2.3 | 1.9, 1.9, 1.8 | 524, 80 KiB | 1.8 |
| 1 MiB in one extent | 16, 16, 23 | 16, 15, 17 | 2.0, 2.1 MiB | 4.7, 4.6, 4.8 | 3.8, 4.0, 4.2 | 1.0, 1.0 MiB | 3.1 |
| 1 MiB in 256 extents | 177, 159, 159 | 124, 119, 124 | 261, 8.5 MiB | 40, 39, 36 | 23, 20, 24 | 130, 4.0 MiB | 137 |
| 256 MiB in 256 extents | 693 | | 520 MiB | 216 | | 259 MiB | 177 |

The logical size already cost nothing. The worst gap was that every occupied group was read whole, holes included. The "after"
columns combine three changes: holes of 64 KiB or more are skipped, the first flush waits for 2 rounds of fsync instead of 5
(7 fsyncs either way, counted in the code), and bulk steps use pooled threads. The rounds matter under load, where each one waits for a shared `syncfs`.
A replica is a directory and four files; merging `hashes`, `sums` and `state` would save two inodes and was not done. Deletion
follows the number of extents, which this file system discards one at a time. These runs precede `BulkIo`, which limits a node
to one long transfer at a time.
