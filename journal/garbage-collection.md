# Repacking and pruning

## Problem

Merges concatenate packs. They search for no delta and keep a whole object for every 50 versions, so a replica that had received git/git in 24,652 pushes was 1.5 times the size of git's.
No object could be removed, not even a secret. Push validation relies on that: it takes the presence of an object as proof of its whole history, and it runs before the lock.

## What the log holds

| Option | Assessment |
|---|---|
| The intent, and each member repacks alone | Three times the CPU time. Until all have finished, a leader would accept a push that links to what another member has dropped. Not built |
| A barrier entry that no merge crosses, and a second entry that replaces what precedes it | The first design. Flushes, snapshots, restores, repairs and abandoned barriers would each need a case. Not built |
| The ids to drop | Each member rewrites its own packs while it applies the entry, which stalls the repository for a time that grows with its size. Not built |
| **All packs of the next version** | Chosen. It is an ordinary write with payloads, so replays, fencing, redo and moves need no new case, and afterwards all members have the same packs |

The price is that the packs must be complete at one exact version, while pushes continue. The leader therefore works like a move: a bulk pack, which it replicates at once, then a pack for what has arrived since,
and the last remainder while it refuses to decide other writes. Their gateways hold them. Refusing at the decision, not at arrival, means that a slow upload cannot keep that gate closed.

## The races

`PruneRules` has three conditions. Removing any one fails both `PruneSimulation` and the tests of the real store.

| Race | Rule |
|---|---|
| A write after the leader's last look | The repack is decided only if no content has changed since. The gate makes that likely, and safety does not rest on it |
| A push that was validated before a prune and is decided after it | It is validated again. Recording each push's links would spare that, at a cost to every push |
| A repair from an old copy or a lagging member | A rebase repeats the prune, and a reconstruction ignores that member |

A prune leaves the digest unchanged, so only the version tells `Seal` that a destination lacks it. That suffices, as for any payload.

A push that needs garbage would be refused by its second validation. So the prune waits, after its bulk pack, for every write that has begun.

"Young" is a position in the reflog, not a time for each entry: all entries after the oldest young one are kept, and an entry is old only by the clocks of both the gateway and the leader. `0s` reads no clock.

## Pushes that have not reached storage

At first a prune could not see a push that was in its `pre-push` hook or its upload. If a ref that it built on was deleted meanwhile, it failed with `missing necessary objects`. Nothing was lost, but it had to be repeated.

| Option | Assessment |
|---|---|
| A minimum for `--prune` | A secret would stay for that time, and a push can last longer. Not built |
| The leader counts advertisements and pushes | A push with nothing to send never follows its advertisement, so only a timeout could end it. A new leader knows nothing. Not built |
| The prune asks every gateway | Gateways serve no calls from other nodes. Not built |
| **Gateways announce their slow pushes** | Chosen (`PushAnnouncer`). A read that is repeated every 500 ms for each repository with a push older than 250 ms, so it follows moves and leader changes |

No message ends an announcement. A prune that finds one from the last 30 s listens for 3 s, and repeats that for up to 10 s while the oldest push predates an entry that it would drop.
Then it keeps the reflog from that push's start on, and says so. Waiting without a limit would let one stalled client block an erasure.

Over SSH a push is a session. Over HTTP it lasts from the advertisement until the connection closes or carries another request. A proxy's connection outlives the client, so its advertisements do not count.
A leader learns of a push up to 750 ms after its start, and up to 500 ms after a move or an election. A prune that begins in that time [does not see it](bugs/prune-misses-unannounced-push.md).

## Checks

The leader proves each new entry, by its bytes if it was copied and by its hash otherwise. It then checks that a repack has every id, or walks a prune in file order, which shares no traversal with the selection.
Each member keeps the replaced packs, invisible to readers, until it has read the new ones back and walked them. If that fails, it reports damage and keeps them. Putting them back in service would let it, as a leader, accept links that the others lack.

That check also compares the ref files, because a ref of another program may need a replaced pack. Stock git's duplicate packs and commit graphs are deleted with the replaced ones: they kept the secret, and would have failed `git fsck` and the next move.

## The search

JGit's `PackWriter` searches and writes. It takes sort keys only from an `ObjectWalk` and searches only trees and blobs, so a subclass feeds it the store's own selection, with every object disguised as a blob.
Its own walk would refuse some trees that git and the store accept, and could not stop at the objects of an earlier pack.

Deltas of a large push or an earlier repack are copied, and those of small pushes are searched anew. No record says which are which, but such a search writes all commits first,
so the runs of commits in a merged pack mark its pushes. LFS objects are copied, unless they were [removed from the index](lfs.md#erasing-an-object).

## Measurements

All measured, **one run each**, on a shared host with 32 cores and a load average of 40 to 90, with heaps of 3 GiB. Sizes include the indexes and repeat; times do not. Git is 2.39.5.

| History | Before | `repo gc` | Then `--prune 0s` | `git repack -adf` |
|---|---|---|---|---|
| git/git in 24,652 thin pushes, the store alone | 211 MB | 142 MB; 86 s, 222 s of CPU | 125 MB; 36 s | 142 MB; 61 s, 149 s of CPU |
| An earlier history of `bench/repack.py`, 50,000 pushes, three members, with `--wait` | 116 MB | 93 MB; 23 s, 79 s of CPU on the leader and 3 to 4 s on each follower | 82 MB; 10 s | 213 MB; 13 s, 34 s of CPU |

**Git's 213 MB is an error of the script**, which was first blamed on git's search. Git kept the replica's old packs beside its new one, so its result was 97 MB. The first row has no garbage, so its prune shows
what a second pass gains: it searches the objects that the first left whole. That can lengthen a chain to 100, which the next repack cuts to 50.

Of the first row's 86 s, the selection took 15, the search on six threads 42, and the writing 15. JGit's delta encoder had 65% of the samples. The delta cache has since been made four times as large, which was not timed.

Under pushes to the same repository from 8 clients, with heaps of 1 GiB, no push failed:

| Pushes a second meanwhile | Duration | p99 of a push | Slowest push |
|---|---|---|---|
| 384, repack | 38 s | 199 ms (43 before) | 1.9 s |
| 656, prune | 38 s | 39 ms | 0.8 s |
| 703, prune across a cutover | 58 s | 37 ms | 1.5 s |
| 1,394, repack | 45 s | 16 ms (23 before) | 1.5 s |

- **Wrong guess: the remainders would shrink at once.** Each must store a whole base for every file that it touches. At 1,394 pushes a second the seven remainders had 117,871 down to 7,446 objects,
  and the result was 6% larger than the packs that it replaced. The rounds now continue while they shrink and compress faster, and a repack that pushes outrun is refused. Neither change was timed.
- **Not done.** A repack rewrites and sends everything, LFS objects too, because members share no pack that an entry could name as kept. Nothing starts one automatically.

### The history that grew to 2.6 times git's size

`bench/repack.py` now pushes that history: 50,000 thin pushes to 5,000 files, one in twenty forced. Three runs of `10416a36` on the shared host, in tmpfs, at load averages of 20 to 160:

| | Size | Time | CPU time |
|---|---|---|---|
| The replica before | 192, 173, 197 MB | | |
| `git repack -adf` | 90.1, 89.8, 90.5 MB | 22, 17, 34 s | 49, 49, 46 s |
| `repo gc --wait` | 89.6 MB each time | 31, 29, 57 s | 89, 86, 91 s on the leader, and 4 s on each follower |
| Then `--prune 0s` | 83.2 MB each time | 10, 9, 13 s | 17 s on the leader |

The result is **0.99 to 1.00 times git's size**, against a target of 1.2. Until an operator runs `repo gc`, the replica has 1.9 to 2.2 times that size. It takes 1.4 to 1.7 times git's time, with 1.7 to 2.0 times its CPU time;
it also proves and replicates the result, and searches on at most 8 threads. An attempt on the quiet machine exceeded its timeout of 330 s for three repositories, and left no figures.
