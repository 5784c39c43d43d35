# Clone storms

The [reachability index](reachability-index.md) has since replaced the bitmap, and [responses are cached](response-cache.md).

## Problem

Sixteen concurrent clones of git/git took 63 s, against 15 s from `git http-backend` with bitmaps. Each walked the whole
history. `--shallow-since` sent four times git's bytes, because a delta whose base was omitted was sent whole.

## Changes

Measured on a shared host with 32 cores. "In process" is one thread that writes to a null stream.

| Change | Before | After |
|---|---|---|
| Equal concurrent fetches select their objects once. Mainly this: 100 stalled clones of 300,000 objects and a push | 25.9 s | 9.1 s |
| A cached bitmap of HEAD's history. A clone of git/git (320 MB) in process | 8.5 s, in a cold JVM | 0.7–1.0 s |
| A delta of an omitted base gets the first written relative in its stored chain as its base. `--shallow-since` at the 3,000th newest commit, in process | 132 MB | 54.8 MB |
| The latest relative instead, up to 31 times | 54.8 MB | 47.7 MB |

Each of those shallow fetches took 5 to 6 s once warm. Deflate level 6 instead of 1 saved 8% for 2 s more, and was dropped.

- **Sending whole packs** needs no walk, but objects are never dropped, so it would serve overwritten history.
- **A bitmap of all refs** would be invalidated by each deleted branch. HEAD's is used only if the walk from the requested
  commit reaches its tip, so a force push costs one full walk.
- **Caching a response's bytes** needs memory or disk as large as the pack, and skips the [checks](served-bytes.md).
- The walk used to detect a damaged id in an index. A fetch that skips it verifies the indexes instead.

## Against git

`bin/mover bench clones --source GIT_GIT`: 16 clones of HEAD by clients that check the object count and the trailer, with
1 GiB heaps and a new commit before each round. Two runs on the shared host, before the
[fair processor permits](memory-budget.md#what-memory-does-not-isolate).

| | `git http-backend` 2.39.5 with bitmaps | Mover | Mover's CPU per clone, all nodes |
|---|---|---|---|
| First round | 5.2, 4.1 s | 9.8, 9.3 s | 2.2–2.3 s |
| Later rounds | 2.7–3.1 s | 1.9–2.3 s | 1.4–1.6 s |
| `--shallow-since`, stock client | 32 MB | 44 MB | |

The target of twice git's speed is missed: later rounds are 1.4 times as fast, and the first is half as fast, because the
bitmap is not stored and one thread walks the history. Selecting and writing a pack take about half of a clone's CPU time;
the rest is presumably the copies through two sockets.

Three runs of `db1e7387` on a quiet host, with branches and tags only: first rounds of 6.7, 8.6 and 8.6 s against git's 2.7, 3.0 and 3.3 s, and later ones of 1.6–1.8 s against 1.9–2.4 s, or 1.1–1.3×.
With the 3,480 refs of pull requests too, three attempts ended at our timeout of 190 s, probably in git's own repack.

Stock clients would hide the difference. `git index-pack --threads=2` of this history took 28 s and 33 s of CPU time, so
sixteen clients on 32 cores need at least 17 s with either server (extrapolated).
