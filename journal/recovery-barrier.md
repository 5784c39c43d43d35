# The recovery barrier

## Problem

Raft assumes that a disk remembers its votes and acknowledgements. Suppose that A and B acknowledge a write while C lags,
B's disk is restored from a snapshot, and A goes down. B and C are a majority that never saw the write. Nothing on B's
disk distinguishes this from a normal restart.

## Options

| Option | Verdict |
|---|---|
| A random disk id | Detects an empty disk, but a snapshot contains the id. Kept for empty disks |
| Rejoin as a learner after every restart, or catch up before any vote | Needs a leader, so a restart of all members deadlocks |
| Ask one other member | That may be C |
| Ask all other voters, then restrict votes | Chosen |

## The rules

Whatever B forgot, it told another voter, whose term and log still reflect it.

1. B takes no part in Raft until every other voter has answered a probe with a fresh nonce. Probes are answered from the store,
   so three restarting members do not wait for each other. The MicroRaft node does not exist yet, which is simpler
   than filtering its messages and also covers failure responses, which the library counts toward read quorums.
2. B stores the highest reported term as already voted in. The library then refuses a second vote and any older leader.
3. Vote requests, inbound and outbound, are dropped if their log is behind a reported log. Rule 1 alone is not enough:
   A can answer the probe and die before B has caught up.

Each rule was removed in turn from the real code:

| Removed | Test in `RecoveryTest` that failed |
|---|---|
| 1 | `rolledBackMemberAndLaggingMemberWaitForTheThird` |
| 2 | `rolledBackMemberAdoptsTheHighestTermWithItsVoteSpent` |
| 3 | `rolledBackMemberElectsNoLogShorterThanAReportedOne` |

## Cases that the first design missed

- **The membership can be rolled back too.** The barrier uses the newest committed membership in any reply, and every later
  uncommitted one. A disk that is in none of them takes a new id and joins as a learner, keeping its data.
- **A removal that is the last entry** looks uncommitted after a restart of all, and the barrier would wait for the dead member
  that it removed. The leader appends an empty entry after each change, which stores the commit index.
- **A reported position must be durable**, or a power loss leaves a floor that no log reaches. A probe flushes before it answers.
- **A peer that answers from an empty disk counts.** Waiting for its old disk would turn one wiped disk plus any restart during
  the replacement, which takes hours, into an outage that needs an operator. The cost: if one disk is wiped and a second
  is rolled back at the same time, a write that only those two held is lost without an error.

## Price

With one member down, a restart of a second stops the group until the first returns or an operator forces recovery.
With all members up, the barrier costs one round trip and one fsync.

## The rules in 0.4.0

A rolled-back disk looks like a normal restart. So **every** restarted member is RECOVERING until all other voters have answered it.
It then adopts their highest term, and supports no candidate whose log is behind theirs.
That includes a voter that the others' disks have forgotten, if it contacts one of them before they start.

| Damage to one member | Result |
|---|---|
| Rolled-back or empty data directory; damage in the newest log segment | It catches up by itself |
| Any damage to the log of a group's only voter | It refuses to start, since no other member has the entries |
| A log that ends below the checkpoint | It catches up by itself, and no log that ends below that checkpoint is elected. If no voter's log reaches it, the others copy the checkpoint |
| Committed entries that a forced recovery gave up without it | It halts. Move the data directory away, keep it, and restart |
| Damaged or missing tombstones | It copies them from a ready member, and applies no entry that needs them meanwhile. A group's only member halts |
| Damage in an older segment; a missing log or checkpoint | It refuses to start. Move the data directory away and restart |

A member with an empty disk asks its `peers`, the members that the directory records (for the directory itself, `directoryAddresses`) and every node
that contacts it. It forms a new group only if those members, or without a record its peers, are all empty, and a storage node only once the directory has answered.
It does not revive the group from before a [rebuild](../docs/runbook.md#two-members-are-permanently-lost), provided that a node that answers knows of the rebuild.

A witness never stops a running member. A starting one waits 1.5 s for them if another voter runs. Otherwise a storage node waits up to 30 s for a majority of the directory's members, and
a directory member up to 5 s. A rollback goes undetected if no witness that answers in that time has seen the lost entries.
