# Reads on followers

## Problem

The leader computed every clone while its followers idled. One repository with 50 pushes, 200 fetches and 100 shallow clones a second made a full-size drain invalid.

## Design

The leader admits a streamed read after ReadIndex, in the batch of multiplexed reads, and returns a grant: its history, the copy's version, its number of reads in progress, and its followers.
A follower serves the read if it has that history, reaches that version within 100 ms, and its own record permits a read. It holds only committed writes, so the read is linearizable,
and it takes the same lock as on a leader, so the copy's deletion waits for it.

| Who serves | Assessment |
|---|---|
| The leader relays a follower's response | Needs no change in the gateway, but every byte still crosses the leader. Not built |
| Always a follower | Opens and caches every repository on three members, and waits for the commit to spread. Not built |
| The member with the fewest reads of this gateway | With many gateways that count is mostly 0 everywhere. Not built |
| **An idle leader, otherwise the fewest reads** | The leader reports its own count. With an offered load of a cores it takes a/(1+a) until the followers are as busy |

Small fetches and listings stay on the leader, because a grant costs about as much as they do.

A silent follower would cost each read the 2 s of the connection's timeout. It therefore responds before it reads any file; after 300 ms without that response the leader serves the read,
and the gateway avoids the follower for 5 s.

## Measurements

One repository of 800 files had 50 pushes to HEAD, 200 one-commit fetches and 100 depth-1 clones a second for 30 s, and moved twice meanwhile. The load was open-loop, on
[a shared host](reachability-index.md#measurements), with one gateway. The figures include the response cache and the cached entries. No request failed in any run.

| | `ff5981f7`, one run | Now, two runs |
|---|---|---|
| Clone p50; p99 | 26 s; 54 s | 27, 30 ms; 189, 344 ms |
| Fetch p99 | 10.5 s | 70, 97 ms |
| Push p99 | 16.8 s | 80, 390 ms |
| CPU seconds for each second of load: the three busiest storage nodes; the gateway | 17.9; 3.4 | 1.5, 1.4; 1.1, 0.9 |

32 clients whose depth-1 clones all missed the cache cost the three members 36, 30 and 29 ms for each clone, so the choice spreads the work.
Two fault runs of 120 s, one with TLS, had 172 faults of which 39 were kills, 9,767 fetches and 33,518 ref listings, and no violation.
In the first, the gateways' counters showed about half of the streamed reads from the cache and a fifth from followers.

`bench/git-reads.py --cases busy` repeats that load for 15 s with two moves, and checks that each ref listing shows every push that was acknowledged before it. In three runs of `ff022f1a` on
[the quiet machine](reachability-index.md#beside-git-in-one-run) no request failed, and the moves took 0.5 to 0.8 s. The p99 was 41–45 ms for a push, 18–23 ms for a fetch and 239–266 ms for a clone.

A further fault run (seed 9801, 150 s, with checkpoints in the build) had 111 faults, 492 completed moves, 8,339 fetches, 27,242 ref listings and no violation. The gateways' counters, sampled each second,
showed at least 7,993 reads from the cache, 3,281 from followers and 4,777 from leaders. None of its packs is large enough for a checkpoint.
