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
