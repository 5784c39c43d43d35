# The Raft library

## Problem

One host runs up to 180 members. Entries range from 2 KiB pushes to 8 MiB volume writes, on heaps of 512 MB to 1 GB.
The state is terabytes of files, so a snapshot can be neither synchronous nor held in memory. A member must also be able
to withhold votes and acknowledgements ([recovery-barrier.md](recovery-barrier.md)), which needs a seam between library and network.

## Options

Measured in the design study that preceded this implementation, and not repeated: three processes on one host, fsync on,
2 KB entries, runs of a few seconds. MicroRaft ran with a minimal store and transport, which flatters it.

| | MicroRaft 0.9 | Ratis 3.3.1 (gRPC) | SOFAJRaft 1.4.1 |
|---|---|---|---|
| Commit p50, one writer | 1.2 ms | 2.6–3.9 ms | 2.7 ms |
| Entries/s, 64 writers | 15,600–21,800 | 2,300–4,200 | 13,900–16,500 |
| Idle RSS, idle CPU | 60 MB, 0.3% | 125 MB, 3.7% | 155 MB, 17% |
| Failover after SIGKILL | 2.2–2.9 s | 0.7–0.9 s | 0.4–0.8 s |
| Stale read from a deposed leader | 0 of 6 | 4 of 6 | not run |

MicroRaft was chosen: it is the only one whose idle cost fits 180 members in 3 cores, and it leaves store, transport,
clock and executor to its user. [The last section](#the-finished-log) has the figures of the finished log.

## The library's log is only a window

The first plan was to take MicroRaft's snapshot at the state machine's durable index. The source rules that out: the log
is a fixed ring, and applying forces a snapshot at every multiple of `commitCountToTakeSnapshot`. A large count only
postpones the moment at which the snapshot passes the checkpoint and a slightly lagging follower is told to install
state that exists nowhere.

So the two are independent. MicroRaft snapshots every 16 entries, and those snapshots are empty and never stored. It decides
when to send, what is committed and who leads. `Replicator` builds each request from the `LogStore`, and sends a marker only
if the store itself lacks the entries. The count is 16 because the library keeps a tenth of it before each snapshot: if that
is more than one entry, a snapshot soon after a restored one moves the ring's head back over slots that were never filled.

## Workarounds

All were found by reading the source. Those marked * use implementation classes, which only `RaftCore` and `RaftFailureGuard` import;
check each when the library is upgraded.

| Library behavior | Workaround |
|---|---|
| An exception while applying is logged and the entry skipped | Its state machine does nothing; `Applier` applies on its own thread and halts |
| Timers, message handlers, proposals and sends catch every exception and log it, and a failure that the library calls fatal stops only the Raft node | * `RaftFailureGuard` calls the body of each task itself, watches the futures and the reports, and halts |
| `nextIndex` falls by one per round trip, and never to `matchIndex`, so a rolled-back follower stalls | * The failure response carries the follower's last and commit index; the leader sets both |
| After a response that acknowledges nothing new, waiting entries are not sent until the next heartbeat or proposal | * The leader sends at once |
| One request to a follower is in flight | * Its back-off is reset at each send, and `SendWindow` [pipelines](commit-path.md#pipelining) the requests |
| An unanswered request is resent whole | The resend is a heartbeat; its response reveals whether the entries were lost |
| The leader's fsync blocks the Raft thread | * `LeaderFlusher` syncs on another thread. Measured: during a 500 ms stall of the leader's disk, the slowest write took 6–9 ms |
| A former leader can acknowledge entries that it has not flushed | Every response is preceded by a flush |
| Timeouts are whole seconds of wall time | A monotonic clock on which one second lasts 250 ms |
| Only timeouts start an election | * A broken stream from the leader expires it. Measured: a new leader after 194–227 ms, against 2.0–2.3 s by timeout |
| A candidate that times out raises its term without a pre-vote, which deposes the winner | * It returns to the pre-vote, and ignores grants for earlier terms |
| A member that has just granted its vote starts a pre-vote at its next heartbeat interval | Its pre-votes are dropped for one election timeout, or until it has heard from a leader |
| A member whose pre-vote is rejected for its low term keeps that term | * It adopts the reported term |
| Learners count in the leader's check that it still has a quorum | * A second check counts voters |
| Four voters commit with two | The old member is removed before the new one is promoted |
| A snapshot is acknowledged when it is handled | `AppendReceiver` delivers it after the state transfer, and a heartbeat until then |
| Restoring a member whose role differs between the initial and the snapshot membership uses the store before it is set | The snapshot's membership is passed as the initial one |

A short heartbeat timeout would also have given a fast failover, but a 500 ms fsync stall on the followers would then
depose the leader. With 2 s, six such stalls caused no election.

That was not enough on a starved host. With twelve members on two cores of a host whose load average passed 200, two
leaders lost leadership without any injected fault. The likely cause is that after a stall the timeout check runs before the
waiting messages. The clock now advances by at most 1.5 heartbeat intervals between two readings.

## Not done

An idle member uses about 1.1% of a core, against 0.3% in the design study; extrapolated, 180 members use 2 cores. By thread,
about two thirds is the 250 ms heartbeat and the rest is RPC timers and keepalives. A longer heartbeat interval is untried.

## The finished log

Measured at `41f4429` with three processes on one host (16 cores of AMD EPYC, one virtual ext4 disk, 512 MB heaps) and a state machine
that does nothing. The host's other 16 cores were saturated. Ranges cover three rounds; each load ran for 2 s.

| | |
|---|---|
| One writer, 2 KiB | p50 0.8–1.4 ms |
| 64 writers, 2 KiB | 19,400–34,400 commands/s |
| 4 writers, 8 MiB | 358–435 MB/s |
| 64 readers | 36,400–46,600 reads/s |
| New leader after SIGKILL | 114–247 ms |
| New leader after SIGSTOP | 2.0–2.2 s |
| 500 ms fsync stall on the leader | slowest write 7–8 ms, no election |
| 500 ms fsync stall on all three | slowest write 507–508 ms, no election |
| JVM start and catch-up after 5 s down, at 8,100–11,900 writes/s | 2.4–3.3 s |
| Idle CPU per member | 1.3–2.3% of a core in three 10 s windows after a load |

Volumes share the log with repositories, so a push waits for the [batch of volume writes](../docs/volumes.md) before it.

To repeat the measurements, run `bench/component.sh replication NEW_DIRECTORY load stall failover catch-up idle`.
For a longer fault test:

```sh
mvn -pl replication -am test -Dtest=RandomFaultTest -Dmover.faultSeed=2 -Dmover.faultCount=72
```
