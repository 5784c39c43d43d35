# Which versions a node cooperates with

**Problem.** Version 0.3.0 could run beside 0.1.0 and 0.2.0. That took 50 comparisons of feature levels in 32 files, a second implementation of holds, and three known issues
that existed only below level 3. The redesigns of transfer and recovery would each have had to keep those branches.

**Decision.** A rolling upgrade is supported from the previous release only. Data of every release still opens, so the readers, the backfills and the guards that replay old entries stay.
The change removed 1,023 lines and added 300, tests included (measured).

## A disk at level 1 or 2

| Option | Result |
|---|---|
| Raise the level once every member has answered, as before | A group that is forced or rebuilt without a member stays at the old level, so every branch stays |
| Refuse to serve until then | One lost disk would block the upgrade for ever, because replacing it needs a serving group |
| **Raise it to 3 at start** | Chosen. The absent member may return with an old program, which would ignore fields of new entries, so it must be excluded |

The backfills and the comparison after a lossy recovery depend on stored state, not on the moment at which the level rises, so they run unchanged.

## Refusing an old process

The RPC handshake cannot do it: 0.1.0 to 0.3.0 send the same hello. Each place that learns a level refuses instead.

- A starting member below level 3 exits if a running member supports less, before it raises its level.
- Below level 4, a member asks a peer for its level before the first Raft stream in either direction. At level 4 every member has already reported.
- The directory refuses heartbeats below level 3, and no node accepts a cluster view of such a directory.

A namespace whose members all run an old version still answers a new gateway. The directory refuses its heartbeats, and logs why.

`rule_revision` distinguished unreleased builds of 0.3.0. No guard reads it now, but the leader still sets it, because a follower of 0.3.0 does.

## Wrong guess

The first check started two of three members after a full stop, and expected them to serve. They wait for the third, as after any restart; only `force-recover` or `rebuild-group` reaches the case of an absent member.

## Check

On separate processes, once from each of 0.1.0 and 0.2.0: an upgraded member refused to start beside the old ones. After a full stop, the directory and one namespace were forced without their third member.
They served pushes and a rename at level 3, and every copy had its name. The third members returned with the old program and never became ready. Once they were upgraded, the level rose to 4, and a move and its sweep completed.
