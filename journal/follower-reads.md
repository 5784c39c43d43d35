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
