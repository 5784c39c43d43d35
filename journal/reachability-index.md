# Selecting the objects of a fetch

## Problem

The only reachability bitmap was on the heap, belonged to one tip and one list of packs, and served only unfiltered clones. A move or two idle minutes lost it.
Everything else walked trees: a filtered clone all of them, and a one-commit fetch the client's whole tree.

## Options

| Option | Assessment |
|---|---|
| Store that bitmap, with one more for each object type | Serves clones, but a large fetch needs a bitmap of the client's commit too. Not built |
| Git's `.bitmap` | Needs one pack that is closed under reachability, or a multi-pack index. Members merge independently and never repack. Not built |
| Ids and bitmaps in one file, independent of packs | No merge can invalidate it, but it is as large as the `.idx`. Used only for packs of up to 1 MiB |
| **One generation number for each object** | 4 bytes per object stand for a bitmap of every commit on HEAD's first-parent chain |

Commit n of the chain reaches exactly the objects of generation n or less. A fetch walks from its wants and its haves to the chain, selects the generations in between,
and walks only the commits outside them. Two bits for the type serve `blob:none`, `blob:limit`, `tree:0` and `object:type`.
Shallow fetches, `tree:N` and a client with over 2,000 commits outside the index still walk.

- **It cannot become wrong.** Its facts depend only on object ids, and an array belongs to the SHA-1 of its `.idx`. If a pack is gone, its lowest generation and all later ones are unknown.
  A force push keeps the generations that both chains share. A damaged file fails its CRC32C.
- **Merges.** Maintenance reads the ids of the replaced packs before it releases them. Otherwise each merge that includes the oldest pack would cost a whole walk.
- **Who builds it.** Each member does, on one metered thread that holds no lock of the replica, and a clone of HEAD extends it in memory. Building inside maintenance would have held
  the replica for minutes, and with it a repair or a deletion. Only maintenance of a current copy writes the file, once 1/128 of the objects are new.
- **Moves** fetch the primary's file, once for each receiver. A destination that gets none builds it at its first push or clone, so a drain of older data pays for no walk.
- **The name** `commit-graph.mover` is one that earlier versions already take for a cache of git, so a member that is rolled back reports no divergence.

## Small fetches

Up to 256 commits compare the old and new trees, as git's sparse algorithm does. That algorithm resends a directory that moves to another parent, so removed directories are marked whole.
A copy from an unchanged directory is still resent. If the pack exceeds 64 bytes per stored object, which is about the cost of marking everything, the fetch marks everything.

## Shallow clones

A shallow pack omits the bases of most stored deltas, and encoding those entries again was 89% of its cost. The [response cache](response-cache.md) does not help while the tip moves.
The process's cache therefore keeps each new entry, by the stored entry and the base that was offered to it. Keeping whatever base was cached would hit more often,
but members with equal packs would then send different bytes, which a [resumed read](resumed-reads.md) compares.

## Measurements

One shared host with 32 cores and a load average of 30 to 130, data in tmpfs, three replicas, no TLS. The peer is `git upload-pack --stateless-rpc` 2.39.5 on a pipe, after `repack -adb` and with a commit graph.
It gets the same request, alternately with mover, and has no HTTP hop. No client indexed the pack, and a unique agent line defeated the response cache.
Each figure is mover's time as a multiple of git's: the median of 3 to 21 requests, and single requests after a move. A list has one figure for each run.

| | git/git, `ff5981f7` | git/git | django | redis |
|---|---|---|---|---|
| Clone (git: 1.2, 1.0 and about 1 s) | 2.0 | 0.86, 0.73 | 0.93 | 0.77 |
| First clone after a move | 5.6, 8.4 | 0.62, 0.93, 1.05, 0.75 | 1.13, 0.92 | 0.99, 0.80 |
| `blob:none` | 11.5 | 0.96, 0.99 | 0.97 | 0.94 |
| `tree:0` | 6.1 | 0.90, 0.95 | 0.83 | 0.86 |
| `blob:limit=100k` | 7.5 | 0.72, 0.76 | 0.82 | 0.63 |
| Fetch of 1,000 first-parent commits | 11.3 | 0.90, 0.69 | 0.87 | 0.85 |
| Of 50 | 2.6 | 0.68, 0.50 | 1.00 | 1.43 |
| Of 1 | 0.30 | 0.17, 0.20 | 0.23 | 1.09 |
| Depth 1, repeated; the first | 0.39; 0.41 | 0.05; 0.50, 0.33 | 0.07; 0.42 | 0.07; 0.32 |

One commit in a tree of 300,000 files took 221 ms before, and 6 and 8 ms now, against git's 24 to 32. Stock `git clone` of redis took 7.2 s, against 6.4 s through `file://`, and received the same objects; so did partial and shallow clones, in equal times.

The index alone cut the storage node's CPU time for a `blob:none` clone from 5.3 to 0.37 s, but the clone still took twice git's time, because of [the gateway](response-cache.md#measurements).

- **Wrong guess: the index pays only from 64 commits.** The fetches of 50 commits above walked on django and redis, and sent 4.4 and 1.7 times git's bytes, because a walk knows only the boundary's objects as delta bases.
  The threshold is now 16 commits, or one for each 16,384 objects. Those two figures were not measured again.
- **Costs.** Each member walks an imported history once: about 14 s of CPU time for git/git on the loaded host (estimated from the followers' totals). A clone that arrives before that has ended walks too, and took 13 s, against 9.6 s before in another run.
- **Still worse than git:** a shallow pack is 10–40% larger, because new entries get no search for a base and the fastest compression.

## Beside git, in one run

`bench/git-reads.py` at `ff022f1a`, three runs on a machine with 32 cores that ran nothing else, with all nodes on one disk and no TLS. Git 2.39.5 has bitmaps and a commit graph, and runs on a pipe without HTTP.
That machine had no real repository, so its history is generated: 60,000 commits of 5,000 files, 290 MB. The real ones ran on the shared host (load average about 100 to 290, tmpfs), on a build that differs from that commit in one check of free space.
Times are multiples of git's, and each figure is one run's median.

| | Target | Generated | git/git | django | redis |
|---|---|---|---|---|---|
| First clone after a move, two moves a run | ≤ 1 | 0.63, **1.22**; 0.69, 0.59; 0.59, 0.53 | 0.77, 0.59; **1.03**, 0.76; 0.81, 0.64 | 0.61–0.72 | 0.44–0.68 |
| `blob:none` | ≤ 1 | **1.24, 1.28, 1.36** | 0.65, **1.07**, 0.80 | **1.23, 1.32, 1.18** | 0.67, 0.65, 0.76 |
| 16 equal clones | ≤ 0.5 | 0.45, 0.47, 0.49 | 0.46, **0.57**, 0.43 | **0.66**, 0.44, **0.60** | **0.55**, 0.46, **0.64** |
| Equal depth-1 clones on 8 cores, as a multiple of git's rate | ≥ 10 | 28, 33, 40 | 86, 77, 78 | 69, 85, 116 | 90, 97, 113 |
| One clone | | 1.25, 0.61, 0.47 | 0.63, 1.04, 0.74 | 0.65, 0.72, 0.74 | 0.52, 0.51, 0.58 |
| The first depth-1 clone | | 0.47, 0.47, 0.51 | 0.44, 0.39, 0.47 | 0.61, 0.48, 0.36 | 0.48, 0.46, 0.43 |
| Fetch of 1,000 commits | | 0.71, 0.99, 0.87 | 0.63, 0.90, 0.75 | 0.96, 0.87, 0.83 | 0.55, 0.59, 0.67 |
| Of 50 | | 1.21, 1.37, 1.19 | 0.99, 1.15, 1.15 | 0.95, 1.23, 1.16 | 0.97, 0.80, 0.92 |
| Of 1 | | 0.10, 0.11, 0.12 | 0.34, 0.50, 0.36 | 0.21, 0.29, 0.25 | 0.78, 0.87, 0.75 |

| In the same runs of the quiet machine | Target | mover | git |
|---|---|---|---|
| One commit in 300,000 files | ≤ git's | 7.2, 9.2, 8.9 ms | 16.7, 18.7, 21.3 ms |
| Pushes a second from 16 clients, with 100,000 refs | ≥ 500 | 541, 531, **475** | 38, 40, 38 |
| With those refs hidden | ≥ 1,500 | 1,830, 2,104, 1,766 | 66, 72, 66 |

What stands in the way of the misses:

- **`blob:none`** misses where the pack has many small entries: 229 to 235 ms against git's 173 to 184. Git can copy whole runs of a bitmapped pack. Mover checks each entry's CRC, because it must send no damaged byte, and rewrites its header, on one thread.
  The [announced ids](response-cache.md#sending-while-receiving) add about 15 ms; without them it took 1.03 to 1.24 times git's time. The shares of the rest were not profiled.
- **16 clones** meet the target on the quiet machine, with little margin. The first pack takes 0.65 s alone, and all 16 take 0.85 s, so most of what remains is the time to produce one pack.
- **Pushes with visible refs** are at the target, not safely above it. Each moves an advertisement of about 6.6 MB, so 500 a second are 3.3 GB/s to 16 clients in Python. Whether they or the servers bound it was not measured.
- **The slow first run** (1.25 and 1.22) also slowed the other build, to 1.22 and 1.36. Its cause was not found.
- A one-commit fetch sent 1.9 and 3.1 times git's bytes for git/git and django, and a shallow pack 4 to 13% more.
