# Git LFS

An import left LFS content behind, and the checkout then failed. The objects had to be state that `Seal`, the sweep's guard, repair and the scrub cover,
and a repository without them had to cost what it did before.

## Where objects are stored

Only the last option was built. The others were rejected by reading the code that each would change.

| Option | Why not |
|---|---|
| An object store beside the cluster | A second system to secure and back up, and no move, export or copy would include it |
| A file for each object, at `lfs/objects` in the replica | The first plan. Snapshots, restores, their undo, repair, the scrub and foreign files would each need a case, and each small object would cost a drain several disk operations |
| Every 4 MiB through the log | No payload would interrupt a move, but every byte is written twice before any merge, and an abandoned upload leaves garbage |
| **Git objects in ordinary packs, which no ref reaches** | Chosen. As for [the reflog](reflog.md), packs already have transfer, checksums, merging and repair |

An object is a tree of uncompressed blobs of 256 KiB, so a download holds one blob at a time, resumes at any offset, and continues on another member after damage.
Each blob starts with the object's SHA-256. Its git id therefore needs no collision detection, which runs at a seventh of the speed of plain SHA-1.

The price: merges rewrite packs below 256 MiB. For 200 objects of 5 MB (954 MiB), each follower wrote 2,157 and 2,236 MiB and was left with 2 packs (one run).
Stock git-lfs cannot read a replica; `repo import` can.

## The index

| Option | Why not |
|---|---|
| A list in the manifest | Every flush would write all of it |
| A hash trie of blobs | Each upload leaves a path of dead nodes, and applying a change would read packs |
| **31 entries in the manifest, and older ones in a chain of commits** | Chosen. Applying reads nothing. Trees and commits are links that the connectivity check already follows, so the whole store has at most 32 roots |

A lookup needs a table in memory, of about 48 bytes an object, which the first request after an open builds. With 100,000 objects, the first batch of 100 after a move took 1.1 s and the next three 16–25 ms (one run).
The limit of a million objects is extrapolated from that.

Without an object the head is empty: the manifest, the digest, the files and the requests of a push or a move are the same as before. That was not timed.

## Erasing an object

At first a secret in LFS survived every prune, and only a new repository could be rid of it.

| Option | Why not |
|---|---|
| A prune drops each object that no pointer names | An upload precedes its push, by any time after `git lfs push --all`, and no push is checked for its pointers. The loss would be silent |
| It drops those that only pruned pointers name | A client that is told "already present" uploads nothing, and then pushes a pointer to the dropped object |
| A list of removed oids in the manifest | The segments would still reach the content |
| **The prune lists the unreferenced objects, and the operator names those to erase** | Chosen |

`--erase-lfs` is an ordinary write before the prune. It rewrites the segments that have such an object and the commits after them, and the prune then finds the content unreachable.
It is prepared again if a segment was added meanwhile, or an upload precedes it in its batch; otherwise it would lose that upload.

An import whose source lacks an object still exits with 0, and names it. Git-lfs fetches only the objects of recent commits, and many sources keep them on another server, so released versions imported such repositories too.

## Transfers

`bench/lfs-transfers.sh` with git-lfs 3.3.0, whose default is 8 transfers at a time. All nodes shared one disk and 32 cores with other work (load average 20–114). Seconds, three runs after a warm-up.

| Objects | `cp` and `sync` | Three at once | Upload | Download | Move |
|---|---|---|---|---|---|
| 2,000 of 16 KiB | 0.41; 1.14; 0.34 | 0.71; 1.06; 0.59 | 1.84; 2.48; 1.91 | 1.92; 1.65; 1.82 | 0.54; 0.42; 0.46 |
| 200 of 2 MiB | 0.54; 0.37; 0.47 | 0.84; 0.69; 1.25 | 1.74; 1.70; 1.43 | 0.68; 0.71; 0.57 | 2.42; 5.18; 3.05 |
| 2 of 512 MiB | 0.83; 2.70; 3.56 | 2.65; 6.20; 3.93 | 5.96; 5.97; 5.87 | 3.13; 3.11; 2.73 | 3.13; 2.21; 2.27 |

By medians an upload takes 1.5 to 2.7 times as long as three plain copies. Another client with 32 connections stored 4,800 objects of 200 bytes a second (one run).

At `10416a36`, on a machine with 32 cores that ran nothing else, two runs after a warm-up. The command's timeout of 170 s ended the third.

| Objects | `cp` and `sync` | Three at once | Upload | Download | Move |
|---|---|---|---|---|---|
| 2,000 of 16 KiB | 0.30; 0.33 | 0.39; 0.51 | 2.20; 2.61 | 1.43; 2.71 | 0.49; 0.69 |
| 200 of 2 MiB | 0.28; 0.35 | 0.67; 1.09 | 1.79; 1.90 | 0.90; 1.63 | 1.97; 2.42 |
| 2 of 512 MiB | 0.84; 1.43 | 3.94; 4.39 | 7.10; 6.69 | 4.52; 3.12 | 9.28; 7.74 |

There an upload takes 1.5 to 2.7 times as long as three plain copies, and over 5 times for small objects. The move of 1 GiB took about three times as long as in the first table. The machines differ, and that was not investigated.

One large upload is a sequence of stages. Stack samples of 2 GiB, one run each:

| Stage | First version | With a spool buffer of 448 KiB instead of 64 |
|---|---|---|
| The gateway's spool | 10 s | 4 s |
| The leader hashes three times on one thread, and writes | 7 s | 7 s |
| It syncs and reads back | 3 s | 3 s |
| A follower receives and syncs | 5 s | 5 s |

Overlapping the stages is what remains. It needs a write that starts before its spool is complete, and payloads that are replicated while they are written. Large pushes take the same path.

Git-lfs abandons a request after 30 s without a byte, which the last three stages reach at about 4 GiB. The gateway sends `102 Processing` every 25 s.
One object of 4,300 MiB was stored in 59 s without a retry, and read in 8 s, with heaps of 384 MiB.

## Moves under uploads

An object of up to 1 MiB travels in the log, and a move appends it. A larger one is a payload and makes the move repeat its incremental copy, until the existing throttle releases the uploads in batches.
One run each, 8 writers that never stop, no bandwidth limit:

| Offered | Move | Slowest upload |
|---|---|---|
| 16 KiB, 1,000 a second | 1.9 s | 0.12 s |
| 512 KiB, 100 a second | 9.8 s | 0.30 s |
| 2 MiB, 30 a second | 8.6 s | 0.82 s |
| 20 MiB, 3 a second | 3.0 s | 1.20 s |

With a limit of 10 MiB/s and twice that offered in objects of 2 MiB, the move took 36 s and the slowest upload 3.2 s.

## Wrong guesses

- **That the gateway's resumption would also handle damage.** With the leader and a follower damaged at one offset, a download failed. The member that finds the damage now has another finish the response, as for a pack.
- **That hashing would bound an upload.** The spool's two thread switches for each 64 KiB cost more than all three hashes.
