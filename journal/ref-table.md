# Refs in memory

## Problem

Cutovers of repositories with 100,000 refs delayed writers by seconds. A drain of four of them, one of 1 GiB and 200 small ones
reproduced that on 8 cores at 600 pushes/s: 2.7 s. But a small repository took 3.0 s in the same run, and the large one 26 ms.
**The guess that the pause contained work per ref was wrong.** The restores overloaded the whole destination, which paused for
100–400 ms per young collection. Reading the code and tracing found this work per ref or per write that a client can wait for:

| Where | Change |
|---|---|
| The first listing at the destination peeled every tag and rendered the advertisement, and concurrent listings repeated that | The restore peels; nothing is left to render |
| The treap had five objects per ref for the collector to copy, and the advertisement beside them | A B+ tree whose leaves are 32 pkt-lines |
| A destination that was idle for two minutes (a held move, a slow third member) was closed, and loaded its refs after the source had paused | Each round opens it before it asks for changes. Not measured |
| Each request for changes scanned all that were retained since the pin | It scans from the end. Not measured |

Snapshots, flushes, merges, `packed-refs` rewrites and the sweep's verification hold no lock that a request to an open replica takes.

## Measurements

One store with 100,000 lightweight tags on 1,000 commits, in one process on a loaded host: CPU time and allocation, as the range
over three processes of the median of seven repetitions (the push that creates the refs ran once in each).

| Operation | Treap | B+ tree |
|---|---|---|
| Retained heap | 23.0 MB | 8.2 MB |
| Snapshot and restore | 223–291 ms, 280 MB | 199–216 ms, 196 MB, peeling included |
| First listing after it | 73–91 ms, 86 MB | 3.4–3.8 ms, 0.4 MB |
| Later listings, without the network | 2.1–2.9 ms | 1.3–1.6 ms |
| Verify the refs | 72–80 ms, 122 MB | 46–54 ms, 67 MB |
| Open | 103–106 ms, 180 MB | 58–73 ms, 79 MB |
| First listing after that | 73–95 ms, 86 MB | 43–49 ms, 15 MB |
| One-commit push | 73–80 µs, 43 kB | 79–88 µs, 49 kB |
| The push that creates the refs | 0.8–0.9 s, 500 MB | **1.1–1.5 s**, 600 MB |

The tree alone made the restore worse (340 MB) and the large push much worse (1.7 s, 1,212 MB), since each insertion copies a leaf.
Applying a large push now rebuilds the table; the leader's validation still inserts one ref at a time. The gains of verifying and
opening come from reusing a `MessageDigest` and from parsing and encoding ids without temporary strings, not from the tree.

In a drain on 8 cores at 100 pushes/s (one run each, side by side, the tree and peeling only), the slowest of the first five reads
after each of four cutovers fell from 127–575 ms to 12–26 ms. The cutover delay did not change (51–161 and 50–202 ms).
**The guess that the treap caused the long collections was mostly wrong:** the longest fell only from 314 to 233 ms. Twelve
restores were sharing the eight cores with the collectors. With every change, pacing included, the same drain at 300 pushes/s still
overloaded them: only 80% of the pushes took under 2 s, and two such cutovers had delays of 49 and 577 ms.

## Still proportional to the refs

A version 0 listing and the advertisement before a push are 6.5 MB. The first request to a replica that was closed after two
idle minutes opens it.
