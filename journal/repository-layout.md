# Repository layout and push path

## Problem

A replica must be a bare repository that stock git reads, yet a push may cost only 3 ms of CPU over
three replicas and a gateway. Measurements made before this design, with 1.2 KB pushes and one
replica, ruled out a file and an fsync per push:

| Server | Pushes/s | CPU per push |
|---|---|---|
| git 2.39 `receive-pack` | 470 | 27 ms |
| JGit `ReceivePack` on `FileRepository` | 1,800 (one hot repository: 163, decaying to 28) | 4.7 ms |
| Parse in memory, append to a shared log | 19,700 | 0.41 ms |

## Choices

The alternatives below were rejected from their source or by counting operations; they were not built.

- **Own pack reader, indexer and upload-pack.** The first plan was JGit's `UploadPack` over a custom
  object database. Its source throws on `deepen-relative`, does not advertise unborn HEAD, and keeps
  ref names as decoded strings. `BinaryDelta.apply` accepts a delta that produces fewer bytes than it
  declares. JGit still provides object ids and maps, SHA-1 collision detection, sideband framing and
  the idx writer.
- **Every stored object is complete.** Walking from the new tips to the existing refs costs time in
  the number of refs. Instead, every link of every pushed object must resolve, and nothing is ever
  dropped, so presence proves completeness. The price is that garbage stays.
- **Refs in a persistent treap**, later [a B+ tree](ref-table.md). Readers get a snapshot without a lock, and a batch of pushes is
  decided on a tentative table that may never be committed.
- **An append-only state file and in-place loose refs.** Replacing a file costs an inode and two
  fsyncs; appending or overwriting costs one fsync. A usual flush has five.
- **A completion mark after the ref writes.** Leaving updates pending for ever would save an fsync,
  but a restart would then silently undo an external `git update-ref main main~1`.
- **Random pack names.** With content hashes, pushing the same pack twice would write over a live file.
- **Checksums per 16 MiB chunk.** They allow parallel ranges, resumption without a progress file,
  and repair of one chunk.
- **Merges keep some duplicates' whole form.** Keeping each object's first occurrence would make
  100,000 thin pushes one delta chain. The whole copy that completed a thin pack is kept whenever the
  joined chain would exceed depth 50, so a merge never inflates anything.

## Measurements

Measured with a throwaway driver that calls the store in one process: one replica, no network, 1 GiB
heap, 32 cores shared with other builds and benchmarks (load average 100 to 575). Wall times are
therefore pessimistic. CPU is the calling thread's only.

| Operation | Wall | CPU |
|---|---|---|
| Advertise, validate and apply a 1.2 KB push; 64 branches, flush every 2,000; four rounds of 50,000 | 0.118, 0.104, 0.118, 0.173 ms | 0.092, 0.083, 0.086, 0.083 ms |
| Open a repository of 300 objects, warm | 0.03–0.08 ms | 0.03 ms |
| Restore it | 8–68 ms | 3.1–4.6 ms |
| One push and its own flush | 4.7–16 ms | 2.4–3.3 ms |
| 500,000 refs: push them; open; verify; restore | 3.7; 0.37; 0.32; 1.2 s | 2.6; 0.32; 0.23; 0.81 s |
| 500,000 refs: small push; with its own flush | 0.35; 9.5 ms | 0.22; 4.7 ms |
| redis/redis (281,875 objects, 509 MiB): produce a clone's pack, six runs | 2.4–4.4 s | 2.3–3.5 s |
| `git upload-pack` 2.39 on the same files, alternating | 3.9–6.1 s | |
| 2.1 GiB of blobs in one pack: push; restore | 12.7; 3.8–4.1 s | |

Profiles of small restores and flushes show fsync, open and mkdir, and little else: a replica has ten
inodes, and a flush creates two.

| Later change | Before | After |
|---|---|---|
| Hash large pushes on up to 8 threads (redis, `repo import` into a cluster, one run each) | 86 s | 70 s under higher load; 32–35 s in the store alone |
| Walk trees on 4 threads in a restore (redis) | 3.8–4.8 s | 2.5–3.5 s |
| Cache advertisement lines per subtree of 128 refs (500,000 refs) | 56 ms CPU, 163 MiB heap | 16 ms CPU, 201 MiB heap |

Four fio jobs writing 2 MiB blocks with direct I/O reached 0.50 and 0.72 GB/s on one file, and 0.59
and 1.31 GB/s on four files. The restore of a single large pack, at 0.6 GB/s, is probably limited by
that. Preallocating the file has not been tried.

## Failures and wrong guesses

- Rendering an advertisement was expected to be as cheap as copying it. It cost 110 ns per ref. One
  cached response would be invalidated by every push, hence the cache per subtree.
- Mutating pushes found that a tag without a complete name line was accepted, although git cannot
  parse it.
- The differential test reported broken shallow clones. They passed fsck after each fetch and broke
  in the client's own `git gc`; the failures ended once it wrote no bitmaps or commit graphs.
- Git 2.39 and 2.56 answer `--deepen` differently when a clone has several boundary commits. The
  store matches 2.39, and sent a superset of what 2.56 sent.
