# Reads of a volume at one version

## Problem

A read took the replica's lock once for each 512 KiB group, so a write applied between two groups appeared in only the
second. Block status had the same fault. The gateway never splits a read, and repeats a failed one whole.

## Options

| Option | Result |
|---|---|
| Hold the lock for the whole read | Not built: a 32 MiB disk read would delay the log's apply thread |
| Stream groups, and abort after a conflicting write | Not built: a busy writer starves the read, and damage in a late group is found after output has begun |
| Extend the 1,021 stripe versions to the whole read | Not built: random writes elsewhere mark the stripes of a long read |
| **Buffer the read, watch its range, and reread the modified groups** | Up to three passes without the lock, then the rest under it. Storage reserves the read's length |

The first version waited for background writes before each group. With a writer that saturated every group, ten 32 MiB reads
took 26 s, because each group waited for a new backlog. Waiting once for each pass is enough, since the watch covers later writes.

A block status reply may cover a prefix, so it simply ends before the first modified group.

## Measured

One client rewrote 8 KiB across a group boundary while three read it, on a cluster of processes, during moves.

| Torn reads | 8 KiB reads | 4 MiB reads |
|---|---|---|
| 006c4ee, 2 moves | 28 of 9,246 | 152 of 863 |
| Now, 8 moves and 8 killed members | 0 of 72,947 | 0 of 5,842 |
