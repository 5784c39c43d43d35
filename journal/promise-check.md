# An independent check of the promises of 0.4.0

A model that wrote none of the product compared the documents with those of 0.3.0 (`3544b871`), and recorded stock clients under faults.
Its recorder and checker share no code with `bin/fault-run`, and are not in this repository.

## Method

Sixteen processes ran on one shared host. Each storage node had its own ext4 on a loop device. Git 2.39 (HTTP and SSH, protocols 0 and 2), git-lfs and libnbd
used about 200 resources, while the three namespaces were drained to EMPTY in turn: 30 s without faults, and then with one storage fault and one other fault at a time.

The faults were SIGKILL of a node or a group, SIGTERM, SIGSTOP, partitions by nftables, an erased disk, full disks on one to three members,
and power loss of a storage member or a namespace, as a shutdown of the file system without a flush.

Every push has a new commit, so a repository's final reflog proposes one order of its pushes. The checker verifies that this order explains every answer in real time, which needs no search.
A volume has one writer, whose blocks carry a sequence number, and each read of its 2 MiB must equal the state after a prefix of the writes.

Each run also changes its history in 11 ways, such as a lost push, a stale read and half of an atomic push. All were reported in every run. No error was planted in a server.

## The promises

| Group | Check |
|---|---|
| An acknowledged write survives, and applies once; a refused one never | Each such push is in the reflog once, with its refs and subject. Final clones, volume reads and LFS downloads |
| Reads never go back, and show one instant | Each listing, clone and volume read is a state of that order, no older than what any client had seen |
| One writer | Pushes with a lease apply only at their old value. The previous attachment's write fails |
| Moves are invisible and bounded | No unexpected error before the first fault. The longest push took 10.4 s |
| Guarded deletion | A ref is added to an old replica in most drains: the move is DIVERGED, and `--save` keeps the ref. No other move is |
| EMPTY means empty | The members' directories are listed at that moment. `audit` has nothing unexplained |
| Recovery | Each member becomes ready by itself, none halts, and the three replicas are equal and pass `git fsck` |
| Copies, resize | A snapshot is a read during its copy, and never changes. A snapshot of a repository refuses pushes. A new connection has the acknowledged size |
| Policy | No push succeeds on a protected or hidden ref, or while read-only |
| Prune, `--erase-lfs` | The erased objects stay unfetchable through later moves and faults, and all others stay |
| Tokens, SSH keys | None works 10 s after its revocation |
| Feed | Each complete read has named every repository with an earlier push, without a `RESYNC` |
| Import, export, upgrade, TLS, clocks, damage, limits, alerts, console, plans, placement, spares, webhook | **Not observed by this recorder** |

## Runs

| Commit | Seed | Faults | Acknowledged pushes | Volume writes | Moves | Violations |
|---|---|---|---|---|---|---|
| `976d6da5` | 1 | 11 | 3,245 | 11,396 | 1,189 | 0 |
| `976d6da5` | 2, full disks | 26 | 4,227 | 10,959 | 1,623 | 2, the recorder's |
| `976d6da5` | 3, power loss and full sources | 25 | 6,966 | 34,869 | 1,167 | 2, the recorder's |
| `976d6da5` | 5, the same faults | 34 | 6,782 | 28,223 | 2,821 | 0 |
| `55f6c8f0` | 2201 | 40 | 7,063 | 31,157 | 2,589 | 0 |
| `4bbc215f` | 2202 | 39 | 6,012 | 24,387 | 2,553 | 0 |
| `a9518944` | 2203 | 40 | 7,979 | 38,005 | 3,530 | 0 |
| `a5c800df` | 2205 | 37 | 7,526 | 33,580 | 2,931 | 0 |

With seeds 2 and 3, the fault left the recorder's own edit as an empty ref file. The move was rightly DIVERGED, and blocked its drain. The edit is now synced and renamed into place.

| The project's check | Commit | Result |
|---|---|---|
| 104 reproductions of earlier bugs | `976d6da5` | 102 pass; two cannot be set up with this version, as with 0.3.0 |
| `check-power-loss`, ext4, seed 2201, 90 s | `976d6da5` | Passed: 5 losses of all members |
| `check-machines`, seed 2201, 45 s, four network namespaces | `976d6da5` | Passed. Its first attempt timed out, because `--directory` was on ext4 without a journal |
| 10,000 simulator seeds from 22,010,000 | `bacb1002` | Passed, in 33 CPU-minutes |
| `bin/fault-run`, seed 2203, 600 cold resources, 4 min | `5f31b98e` | Passed: 173 faults |

## Scenarios for single changes

Each ran once on real processes. None lost a write or served a wrong one.

| Subject | Cases |
|---|---|
| SSH commands | Pushes cut at 8 offsets; a rename, name reuse, policy, move, key removal or prune after the advertisement; 15 fetch sequences beside stock git; 150 slow pushes with a heap of 256 MiB |
| SSH keys | 3,000 keys, removals and re-additions, one reachable namespace, a rebuild and a rollback of the directory |
| Prunes | 13 pushes in their hook for 6 to 45 s, also across a move and an election; `--erase-lfs` among 2,200 objects under uploads and moves |
| Old volumes | Buffered, direct, mapped and punched edits before, during and after the copy; 30 moves under long writes |
| Old copies' entries | Names that are not UTF-8, FIFOs, sockets, links, 5,000 files and distant times, on ext4 and XFS |
| Repair from the old copy | Power loss, SIGKILL and full disks during its build and installation |
| Packs above 16 MiB | 110 clones across 18 faults, moves and repacks; 7 invalid pushes; 7 pushes with power loss or full disks |
| Reconciliation | A forced namespace without its seals and without the directory; an interrupted recovery and rebuild of the directory, with 1,300 resources |
| Temporary snapshots | Expiry beside a rename, name reuse, copies, a held move, a rebuild and a rollback |

Another model, which also wrote none of the product, ran these once at `10416a36`. None lost a write or served a wrong one.

| Subject | Cases |
|---|---|
| The restore transaction, in groups of one member | SIGKILL or power loss at a chosen system call, by `strace`: 24 in a repair from the old copy, 8 in a drain's batch and 6 in single moves; ENOSPC at 4 renames |
| A streamed checkpoint, on one member | 6 kills, power losses and full disks while its temporary file existed. 3,235 pushes applied once, and the feed missed none |
| `--erase-lfs` | 2,135 uploads and about 50 erasures across two leader kills, an erased disk, a power loss of all members and a held move |
| `move resolve --save` after a prune | 9 kinds of foreign refs and objects. Another pruned commit stayed erased |
| `declare-lost`, `--lost-namespace` | 20 resources each, with earlier and held moves; the gateway and the coordinator killed during one declaration |
| Cached old volumes | 10 edits by `fallocate`, `copy_file_range`, direct I/O and a rename, with the modification time restored |
| A full spool | 27 clones, with the spool filled at 5 offsets, without inodes, with ENOSPC, and before and after a leader's kill |
| Leases | A running, a stopped and a diverged snapshot. [An outage](bugs/outage-expires-snapshot-lease.md) and [a short lease](bugs/short-lease-fails-export.md) failed a running export |

## Finds

| Find | State |
|---|---|
| An SSH client that sent keepalives and never read halted a gateway with `OutOfMemoryError` | Fixed in `e2453635`, and checked again |
| Refused SSH clients saw `Generic error` or `Corrupted MAC on input` | Absent in one run after that commit. The second message's cause is unknown |
| `--deepen` skipped shallow commits that no want reached | Fixed by its author's account; not checked again |
| An old volume whose directory a link had replaced was never unlinked, and nothing said why | Fixed in `a9518944`, and checked again |
| `move resolve --discard` of a volume with 5,000 foreign files takes about 56 s; of a repository, 1 s | Open when measured, at `f1a4a40c` |
| A destination that is full for seconds fails its moves permanently, so the drain is FAILED until `drain resume`, even if another destination has space | As documented. Seen in runs with full disks |
| A temporary snapshot loses its lease in a rebuild of the directory, and remains | Nothing is lost |

## Promises that are narrower than in 0.3.0

These follow from the designs of 0.4.0, and the documents state each.

- The current copy is read back once before a deletion instead of twice, and its packs are not walked again. An old volume that nothing has written since its last full check is not reread.
- `Seal` may precede the destination's last writes. A resource is therefore unavailable if its source loses its majority before the remainder arrives.
- A member that is known to be slow gets no time to finish before `Verify`, and a late member may cost pieces that are sent twice.
- On a path that needs over 48 MiB in flight, a resumed copy can lose more than two chunks.
- A rebuilt group reconciles before it serves.
- `repo import --finalize` refuses a source with its own hook until one line is added.
- A rolling upgrade works only from the previous release.

`--concurrency` is still a ceiling. Its default rose from 256 to 2,048, and busy resources now precede the largest.

## Deleted and rewritten tests

Reviewed by reading.

| Test | Result |
|---|---|
| `WriteChargesTest` | Its four cases are in `GroupSpaceTest` |
| `BackgroundWriterTest`, `ChangeOverlayTest` | Their classes are deleted; `WriteBackTest` covers the replacement |
| `GatherPolicyTest`, `FenceHooksTest` | They follow replaced designs. The first no longer asserts a deadline |
| The cutover tests that force `Pause` | They keep their assertions, and have further cases for the remainder |
| `DiskFillsDuringFlushTest` | As strict: the write still meets ENOSPC |
| The fault run's exemption of a replacement node (`dc6e54d5`) | As strict: every other difference must still be on a replica that the run has damaged |
| `RateControllerTest` | **Weaker.** It bounded a link's delay at 2 ms. Its successor, in another model, allows 7 ms for one node. Its case of a shared link was missing, and is now `nodesShareOneLink`, which does not meet 2 ms |

## The last code

Each ran once on the servers of `10416a36`.

| Check | Result |
|---|---|
| `bin/check-guarantees`, seed 2201, upgrading from `3544b871` | All five steps passed in 1,760 s |
| `check-power-loss`, ext4, seed 2201, 120 s | 6 power losses of all members, 161 moves, 240 replicas; no violation |
| `check-machines` on four machines, seed 2201, 4 minutes | Each server lost power once, all three twice, and two were partitioned for 12 s. 2,799 moves, 3,717 replicas; no violation |
| The independent recorder, seed 2201 | 40,407 events and 2,455 moves; no violation, and 11 of 11 planted errors reported |
| The reproductions of 104 earlier bugs | 102 pass. The other two cannot set themselves up, as at 0.3.0 |

Two finds have no row in the known issues and no test. If the spool fills in the middle of a streamed pack, a slow client's clone fails should its repository be deleted or pruned meanwhile (by reading). And the slow discard above.
