# Balancing leaders

## Problem

A leader does most of a namespace's work, and elections ignore hosts. With 20 namespaces (scale-runs.md), machines with 0, 1, 2 and 3 leaders
used 48%, 71%, 96% and 100% of their CPU, and eight had no leader. In the run with faults, failovers left all five destination leaders on two machines.

## Options

Only the last was built. The assessments are arguments, not measurements.

| Option | Assessment |
|---|---|
| A preferred member for each namespace | Static: it ignores failed, slow and draining hosts |
| Each leader decides by itself | Several leaders see the same idle host and all move there |
| Balance by CPU use or write rate | The signal moves with the leader, so one busy namespace would circulate |
| One planner, single handovers to a host with two leaders fewer | Stops at loads such as 2, 1, 0 if the first and last hosts share no namespace, which is the usual case with rotated placement |
| One planner, chains of handovers (chosen) | Each chain lowers the sum of the squared loads, so it terminates |

A chain starts at its least loaded end, so a failure halfway leaves no host worse off than the target. A request names the term that it ends,
so two coordinators cannot both perform it.

A member's latency is its own log sync plus the round trip to its fastest peer. The commit latency would not do, because only the leader has one.
Leading can itself make a member slow, which would rotate the leadership forever; the doubling hold-down bounds that.

## Evidence

`LeaderBalancingTest` runs the production planner on models:

| Model | Result |
|---|---|
| 40 random clusters, some with reports delayed by a round | The lowest possible maximum, found by exhaustive search, in at most two handovers per namespace, and none afterwards |
| 60 namespaces rotated over 60 hosts | One leader on each |
| Whichever member leads is slow | At most 24 handovers on the first day and 6 on the second |

`LeaderBalancingAcceptanceTest` restarts one of three hosts while stock git pushes and a repository moves.
The gain in throughput on separate machines has not been measured, nor have the thresholds for slowness been tried on a failing disk.

## During a drain

An election leaves one host with a leader too many and one with a leader too few. In four drains on separate machines, the balancer answered an election with a chain of two handovers, which tripled the leader changes.
Each interrupts the namespace's moves, and costs a host that has not led it [about a second of CPU time](fast-failover.md#on-separate-machines).

| Option | Assessment |
|---|---|
| No balancing during a drain | A production drain takes hours |
| A hold-down for the deposed member | The chain then reaches its host through another namespace |
| A difference of two must last six stability periods (chosen) | Larger differences, slow leaders and the hosts of the draining namespace do not wait |

The gain in latency was not measured.

## The rules in 0.4.0

A coordinator evens out the number of namespace leaders per host, which is the host part of a member's address. A host with a
