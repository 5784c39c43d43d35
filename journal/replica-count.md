# The replica count

## Problem

After `node remove` of two members, a drain placed data on the one that remained, and the sweep deleted the three old
replicas: "every replica is intact" held for a list of one. Separately, a replacement removed the old member once the new one
had the log, which does not carry the data of moves.

## Where the count comes from

A setting with a default of three would have stopped placement in every existing single-member cluster. The number of a node's peers is
right for founders only: a node added to a shrunken group has one or two. So founders use their peers, the leader writes the count into
each member that it adds, and the maximum counts. That also finds a group that shrank before the upgrade, while a founder remains.

Members count whether or not they run. Otherwise each restart or erased disk would refuse creates that a majority can serve. A ready learner
counts too, because a replacement has two voters for a moment, and a heartbeat keeps that moment for a second.

## Replacing a member during a drain

| Option | Verdict |
|---|---|
| Check the learner, then remove | A `Verify` that names the old member can commit in between |
| Make the removal conditional on no `Verify` since the check | Starves during a drain |
| Hold `Verify` back for the whole catch-up | Stops inbound moves for hours, and for ever if one copy cannot be repaired |
| Hold it back for at most 5 s, once the learner has all that it lacked earlier | Chosen |

These were compared by argument. A learner whose repairs are slower than the inbound moves finishes only when they slow down.
