# Replacing a silent leader

## Problem

A frozen or partitioned leader stalled its namespace for 2.4–4 s. Two timeouts of 2 s ran side by side: Raft's, and that of each client's connection.
A prototype shortened both, and reached 0.35–0.42 s. But Raft's heartbeats pass through the Raft executor, which syncs the log, so each 700 ms stall of the disks then caused an election.
Shortening only Raft's timeout gained nothing (2.25–2.76 s), so neither half of the design below is of use by itself.

## Design

**Followers** (`LeaderMonitor`). Every 50 ms, a thread checks whether a message has arrived from the leader. If none has, it sends a ping, which the leader's connection reader answers.
After three more ticks without input, the follower starts a pre-vote. Raft's own timeout stays, and covers a leader that answers pings but whose disk hangs.

| Option | Why not |
|---|---|
| The leader sends heartbeats every 50 ms on a second stream | A new message, also under load, and no round-trip time to adapt to |
| Followers ping only when a client asks who leads | No idle cost, but no samples of the delay either, and one more round trip |
| A phi accrual detector | It fits a distribution to the intervals. The delays that matter here are rare pauses, which a decaying maximum follows at once |

Silence is counted in ticks, so a follower's own pause counts as one. The timeout is three times the longest recent delay of a ping or a tick, and halves every 5 s.
The followers notice at different times, so the later one's pre-vote succeeds. If its log is shorter, the other answers with a pre-vote of its own. The election took 5–68 ms (measured, from the logs).

**Clients** (`LeaderWatch`, in every `GroupClient`). If a call has waited 100 ms while its member answered no other, the client asks the members for their status. Once two agree on another leader,
and the stalled member is silent or still claims an earlier term, the calls that await its response are cancelled and repeated.

- A short silence timeout on all connections was rejected. It would end clones and transfers at each pause of a healthy node.
- Asking only the stalled member misses a leader that is cut off from its followers but not from the client.
- An idle or a busy group costs nothing. A long poll costs one or two status calls.

## Results (measured)

`mover bench drain --fault source-leader-stop --fault-delay 4s --push-rate 2000`, on a dedicated machine with 32 cores, alternating.
The third run of each build exceeded the limit of 240 s before its report; its logs show one election, as in the others.

| | 0.3.0 | Now |
|---|---|---|
| Longest stall of a probe's write | 2,117; 2,230 ms | 477; 435 ms |
| The same after SIGCONT | 150; 234 ms | 97; 143 ms |
| Slowest push of the whole drain | 3,772; 3,820 ms | 762; 736 ms |
| Push p99 during the drain | 1,026; 761 ms | 178; 198 ms |
| Drain time | 73; 78 s | 78; 83 s |
| Failed operations; lost writes; other elections | 0 | 0 |

The drain took 5 s longer in both pairs, which is as much as the two runs of one build differ. The slowest push is still above 0.5 s; that report does not say when it began.

`bench/failover.py`, with 200–300 pushes/s, on a shared machine with a load average of 50–120:

| Fault | Slowest push | Elections |
|---|---|---|
| SIGSTOP of the leader, three times | 355, 301, 370 ms | One each |
| Three freezes of all members' file system, 700 ms each | 821 ms | None |
| Each member suspended for a third of 20 s, in slices of up to 60 ms | 192 ms | None |
| The leader is stopped for 5 s, killed and restarted, twice | 2,203; 370 ms | One each |

Three members in one process, behind proxies with a round trip of 25 ms, had no election in about 30 s. After a partition of the leader, the next commit took 402, 346 and 349 ms.

An idle follower sends at most ten pings a second. The three members of an idle namespace used 33 ms of CPU and 622 context switches a second, against 24 ms and 428 in 0.3.0
(one run each, with every other change since 0.3.0 included). That cost is per node, and does not grow with the cluster. At 20 pushes/s, the same runs' slowest push after SIGSTOP was 267 against 2,086 ms.

## Other costs of the same path

None of these was timed by itself.

- Each multiplexed connection woke its reader every 50 ms. One timer per process now enforces the deadlines, so a gateway with 100 namespaces wakes 20 times a second instead of 2,000 (counted, not measured).
- A read no longer waits for a ping on an idle multiplexed connection. A write still does, so that it can be refused as unsent; the advertisement before a push usually makes that ping unnecessary.
- Each checkpoint interval is shortened by a random amount of up to a quarter.
- While the directory is late, a gateway asks 64 storage nodes a second for revocations, instead of all of them twice. With 100 namespaces it reaches each in 2 s, and every member in 5 s.

## On separate machines

One drain at `3140f04e` on 16 machines, behind 400 Mbit/s, with three silent partitions of 5 s. No request failed. All figures are measured.

| Partitioned | Slowest write | Afterwards |
|---|---|---|
| The source's leader | 820 ms | The next second had a median of 29 ms, and the return no effect |
| A destination's leader | 730 ms | The same, at 27 ms |
| A relay, whose host also led another namespace | 1,246 ms | The median had been above 100 ms for the 6 s before the fault |

The source had its new leader 330 ms after the command that cut the link. **The other 500 ms are the new leader's backlog, so the target of 0.5 s is missed during a drain.**
A member that has never led runs a leader's code in the interpreter. In one local profile, such a member used 1.6 s of CPU time around its election, 0.6 s of it in the compilers; one that had led before used 0.5 s.
Gateways also need new TLS connections to it. Validating a sample of committed pushes on the followers would compile about half of that code; it was not built.

Without a drain, `bench/failover.py` at 400 pushes/s on a dedicated machine gave 351–501 ms in twelve failovers (median 390), and no election in nine disk stalls or three runs with a third of the processor time lost.
The build before [the longer deferral](push-cost.md) gave 326–754 ms (median 397).

At the end of 0.4.0's development, the same benchmark on 8 cores of a dedicated machine gave 344–473 ms in six failovers, and no election in six disk stalls.

## A warm successor

In a local profile, a new leader used 1,050 ms of CPU time in its first 700 ms: half in the interpreter, a quarter in TLS handshakes and 14% in SHA-1 that had never been compiled. It also loaded 110 classes.
Each gateway needed another 50–100 ms after it had learned of the election: it opened its multiplexed connection only then, and sent one probe before it released its other requests.

| Change | Slowest push, ms | Longest stall of a probe, ms |
|---|---|---|
| None | 664, 627, 570 | 405, 458, 412 |
| The start-up cache that is trained on a drain (`MOVER_STARTUP_CACHE=server`) | 673, 525, 498, 443 | 465, 390, 433, 378 |
| Also: a client connects to the other members during the election, and a gateway sends no probe to an agreed leader | 526, 426, 472, 372 | 328, 356, 363, 339 |

These are measured with `bench drain --tls --fault source-leader-stop` at 400 pushes/s for the source, whose members had three cores each of a dedicated machine. The last two rows alternated, and the host was contended in their first pair.
The first row is from an earlier build. The two changes of the last row were not timed apart. **Three of four runs meet the target; separate machines were not measured.**

A synthetic push on each follower was planned, and dropped because that cache compiles all roles' code. The first 210–270 ms are the detection and the election, of which up to 57 ms are the second follower's later tick.

## Needless elections

In four drains on 16–17 machines, each had an election after a leader had paused for 0.3–0.6 s; three of them followed the drain. A full-size drain had two among 60 groups, after pauses of about 0.4 and 0.8 s.

- **The probable cause is the heap's growth.** A node pre-touches its heap, and G1 does so inside the pause that expands it. The destinations' heaps had grown from about 750 to 2,500 MiB.
  A program with a growing live set and the same flags paused for 200–310 ms at each expansion, and for at most 100 ms with `-XX:MinHeapFreeRatio=15`, with twice as many pauses and the same total.
  That is now the default. No collection log of such a node has confirmed the cause.
- **The balancer answered each of the first four with two handovers,** within 2 s. It now [waits during a drain](leader-balancing.md#during-a-drain).

A longer timeout was rejected, because it would add its length to every real failover.

## What remains

- **The slow 20 s after a leader's return** were seen once, on 72 machines whose destination hosts had two cores, and remain unexplained. Neither the partitions above nor a local restart of a silent leader reproduced them.
  A restart on separate machines was not repeated, so the catch-up of a cold process is still a candidate.
- A node's timeout starts at 1 s, and reaches its minimum after about 13 s. A pause of under 2 s raises it again.
- Streams that have begun, such as a clone or a transfer, still notice a silent node after 2 s. Ending them at an election would restart them after each of the pauses above, and a restarted clone can fail.

## The rules in 0.4.0

Each storage member syncs and reads a probe file every 2 s (5 s when idle). If that, or one read of a pack or volume, takes four times `log.leaderTimeout`,
it refuses every call, and so counts as down. It does so only while the others are a healthy majority, and until the disk answers.
While its syncs return, it still follows the log. If applying one entry takes 8 s, it appends beyond its limit of 512 MiB of unapplied entries,
while its free space exceeds their size plus twice `storage.reservedSpace`. The timeout for reads doubles after each isolation by a read, until an hour passes without a stall.

A follower pings a quiet leader on a thread and a connection that never wait for a disk. It waits longer after a late answer, a pause of its own, or its start.
A gateway or node whose calls stall asks the members who leads, and repeats the calls at a new leader. Both need feature level 4.
