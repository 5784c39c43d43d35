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
