# What appeared only on many machines

[scale-runs.md](scale-runs.md) has the second full-size run. The first, at `ba8c0ef` on 95 machines, is in the history of docs/scale.md.
Between them were two rehearsals on 18 machines, and after them [smaller repeats](#repeats-at-9102a9b). Each was made once, so a cause is marked as inferred unless it was observed.

| | First run | Second run |
|---|---|---|
| Reads per push; share of the source | 1.1; 5% | 5; 25% |
| Concurrent moves | 50 | 256 |
| Last switch; source empty | 131 s; 175 s | 68 s; 242 s |
| Pushes/s that met the deadline; that did not | 25,000; 34,000 | 42,000; 48,000 |
| Shortest full sweep | 19 s | 6.5 s |

## Bottlenecks

| Observation | Cause | Decision |
|---|---|---|
| At 1,000 pushes and 5,000 reads per second, one namespace collapsed within a minute and had not recovered six minutes later (`33efc88`) | Each waiting call took a connection and a thread: 6,700 threads, and the limit of 16,384 connections. Raft's keepalives starved, and the apply thread waited for a reader's monitor. Each new leader failed in the same way | Small calls are multiplexed, streamed ones are bounded, and readers do not take that monitor. With multiplexing, the same load ran beside a drain with a p99 of 464 ms |
| At 34,000 pushes/s, four machines logged 22,000 abandoned TLS handshakes (`ba8c0ef`) | The same (inferred) | The same |
| After two failovers, a leader near saturation stayed overloaded | Its read queue was full, and 20 gateways resent each held request at least every 100 ms. Refusing took 15% of its CPU time, reading frames 12%, garbage collection 23% | [Queues and windows in the gateways](overload.md); [repeated](#the-drain-with-faults) with five gateways |
| The source was empty 174 s after the last switch | Two sweeps of 96 and 104 s with the source in I/O wait: 200 copies/s, against 570 on the journaled disk without `discard` | Open. It delays free space, not writers |
| 60 namespaces sustain 700 pushes/s each; 6 and 20 sustain 1,000 | Uniform load meets the slowest of more machines. The large run also came first, 40 s after the import (both inferred) | Open. Uneven leaders contribute; see [below](#push-capacity) |
| The directory's leader used 4 cores for two minutes after the last switch | Twelve probes list the COPYING moves continuously, and each listing skips that index's 36,500 RocksDB tombstones (inferred) | Open |
| Bulk creation runs at 15,400–17,100/s | The directory's apply thread used 74–99% of a core in the first run | Kept: two minutes, once |
| A small file system reached 517,067 of 524,288 inodes with half of its bytes free | Placement and `storage.reservedSpace` counted only bytes | A rule in the sizing table |
| On one host with 187 nodes and the test suite, two source nodes halted with `unable to create native thread` (`7b5f55a`) | The apply thread started a thread for each retired copy that needed a flush, without a bound. With slow syncs they accumulated up to the host's 32,768 process ids (inferred) | The run has not been repeated |
| The first command hung for three minutes on 2 of 96 machines | The start-up cache's training cluster lost a port to an outgoing connection, and its threads kept the JVM alive | Ports lie outside the kernel's ephemeral range |

**Wrong guess:** that the directory would limit three drains. In both runs, each was about as fast as a single one.

## Repeats at `9102a9b`

### The drain with faults

Gateways now queue held requests per namespace, and drains are paced. The source's load and the faults were alike, but the rest of the
cluster was smaller. Fewer gateways resend less, so the comparison does not isolate either change.

| | `2a00410` | `9102a9b` |
|---|---|---|
| Gateways; destinations; all pushes/s | 20; 21; 4,000 | 5; 5; 1,100 |
| Moves; last switch; source empty | 36,801; 220 s; 265 s | 36,500; 143 s; 200 s |
| Pushes offered; failed; over 2 s | 1,018,322; 37,121; 132,519 | 214,580; 232; 28,796 |
| Push p50 / p99 / maximum | 34 ms / 41 s / 138 s | 88 ms / 47 s / 96 s |
| Cutover delay p50 / p99 / maximum | 182 ms / 3.6 s / 35 s | 101 ms / 15 s / 70 s |
| Failed client attempts | 3,405,325 | 59,437 |
| Writes lost or unread | 0 of 2,462,867 | 0 of 526,537 |
| The source's leader after the last fault | Saturated | 2.3 of 8 cores |

| Observation | Cause | Decision |
|---|---|---|
| A restarted gateway was saturated for 90 s, with 15,000 sockets, and logged no warning | Each waiting request opens a connection to a cold JVM, up to the limit of 10,000 and the backlog of 4,096 (reproduced on one host) | [Warm-up and bounded accepting](tls.md#a-restarted-gateway-under-load)
| Cold load generators saturated four cores each for about a minute, with up to 14,000 sockets. Two on one machine ran out of file descriptors, and that attempt was abandoned before its drain | The same on the client (inferred) | One generator per machine, and the drain starts after two minutes. `shard drain` should raise its rate gradually |
| Three failovers left five leaders on two of five machines | Leadership never returns | Open |

### Push capacity

At `2a00410`, 6 and 20 namespaces on 8-core machines sustained at least 6,000 and 20,000 pushes/s, without latencies or a read-back.
The repeat on one-core machines shows a limit that grows with the machine count: the more machines, the likelier one with three leaders.
The older run has the same pattern, by leaders recorded ten minutes later: at 42,000/s, machines with 0, 1 and 2 leaders used 3.3, 4.2 and
5.1 cores, including steal time. A preferred leader per namespace is the next thing to try.

Two trials with 6 namespaces at `6a91182` each missed the deadline in the step that met the three-minute checkpoint, at 400 and 480 pushes/s: members
sent no keepalive for 2 s, and the p99 was 9 and 5 s. The CPU was saturated without I/O wait, so 256 flush threads on one core are the inferred
cause. Eight carrier threads did not help, which was a wrong guess. The limit is now 32 flush threads per core, and **its effect is not measured**: the
repeats postpone checkpoints, because otherwise every size might fail at the same time and so appear linear.

The run at 60 was dropped, because the abandoned drain and idle machines had used its budget. The run at 20 skipped the two lowest steps,
so it had 36 s less warm-up than the run at 6.

## The load generator

One process cannot import and track 2.19 million resources in minutes. The options were a controller that drives workers, or
independent shards that derive their resources from the workload's seed. Shards were chosen: they need no protocol and no state
file, and one import serves many runs. The costs are that a run checks the values of only its own branches and the imported refs,
and that latency percentiles are not merged.

The first run's read-back did not finish, and counted 217 writes as lost whose volumes it could not attach or connect to. It did not
retry, and its 3,072 readers all used the first gateway, which admits 1,024 API requests. That is a sufficient cause, but perhaps not the
only one: with 192 readers per gateway, the second run still saw some connections reset.

Those resets did not reproduce on loopback: with TLS and one gateway, five read-backs of 4,500 resources, over half of them volumes, at a
concurrency of 192 and 768 had no error. The listen backlog (1,024) and the connection limit (16,384) are far above 192. Stopping the
client for 12 s during a read-back gave 34 failed attempts (broken pipe, end of stream, terminated TLS handshake), as the 10 s
handshake timeout predicts; that timeout logged nothing.

Packet loss reproduced them. Each reader fetches 1 MiB at a time, so 192 readers overflow a link's queue. `shard verify` read 3,000 volumes through
a router in a third network namespace, with an MTU of 60,000, `tbf rate 500mbit` and a queue of 100 packets toward the client:

| `--concurrency` | Packets dropped | Duration | Failed attempts | Unread volumes | `HANDSHAKE_TIMEOUT` in the gateway's log |
|---|---|---|---|---|---|
| 192 | 24% | 88 s | 23 | 8 | 18, after 0 to 970 received bytes |
| 16 | 0 | 55 s | 0 | 0 | No more |

As on many machines, the errors included a bare `Connection reset` or `EOFException`, which the client reports only during the handshake.
Retransmission backoff can make one attempt outlast the 30 s for retries, which explains unread volumes after so few attempts. The tunnel's losses were not
recorded, but one HTTPS request timed out there too. The timeout is unchanged, because it bounds unauthenticated connections. Use a lower concurrency.

**Wrong guesses:** starved virtual threads in the gateway (the four sampled machines had idle cores), and a stall specific to a volume. Shaping the loopback device
itself gave no handshake timeout, and that run was cut off after 200 s.

| Reading a repository back | Result |
|---|---|
| A ref listing | Checks no object |
| `git clone --mirror` | About 60/s per machine. Kept for a sample |
| JGit's `InMemoryRepository` | 1,400/s, but its global block cache failed under concurrency, which reported intact packs as corrupt |
| A pack decoder of 120 lines | Chosen |

**Mistakes.** In both runs the drain across 80 ms overlapped a read-back, to save time, which spoiled its tail latencies. In the
second, a command timeout killed the capacity runs at 6 and 20 namespaces before they had printed their results.

## The directory's history

Moves and audit events grew without a bound. A retention time would put a clock into the state machine and still not bound the size,
so the limit is a count. One queue for all events would let a few hundred drains displace every operator action, so deletions of old
copies have their own. What fences a delayed command is never pruned.

## 180 storage nodes on one host

| Run | Result | Change |
|---|---|---|
| `6a2d335`; idle at 2.81 cores | Four minutes into the drain, and again after seven, the host reached its limit of 32,768 threads, and 116 nodes halted. All 177 destinations checkpointed in the same minute, each with 256 flush threads that mostly waited for their pace, and with more for their fsyncs | One flush thread per 16 replicas, at least 16; 16 fsync threads per process; idle threads of bounded pools end after 1 s |
| `9102a9b`; idle at 3.02 cores | Threads peaked at 27,500, no node halted, and all moves ended. A sweep reclaimed only 26 copies/s. After 15 minutes the heaps had displaced the page cache, and the kernel used 77% of the CPU time | None. The launcher's heap limit assumes a dozen storage nodes, and should depend on their number |
| `41f4429`, beside builds; idle at 4.27 cores and 21 GiB | With smaller heaps, anonymous memory still grew from 53 to 76 GiB. In 7 minutes 16,431 moves ended (39/s), with hundreds of threads waiting for the one disk, and two sweeps timed out on the source. The run was stopped | The script now drains to three namespaces. A drain to 59 on one host has never been completed |

In the first run, an RPC server's accepting thread ended when it could not start a thread. Its process kept running and accepted
no connection. It now closes that connection and keeps listening (`ThreadLimitTest`).

## Start, idle and restart with many namespaces

**The goal of 100 namespaces and 20 million resources has not been run.** These are single runs of `bench/scale/one-host.sh DIRECTORY NAMESPACES REPOSITORIES --no-drain`, with TLS, on a dedicated host with 32 cores and a limit of 32,768 threads.

| Namespaces; nodes | Result |
|---|---|
| 100; 308 | The start reached the thread limit |
| The same with `-XX:ActiveProcessorCount=2`, at `23deb312` | It started in 186 s, on saturated processors. Bulk creation then reached the thread limit, with 94 GiB in use |
| 40; 128, with 325,000 empty resources, at `23deb312` | See below. No node logged an error |

| Step | Measured |
|---|---|
| Start; bulk creation | 44 s; 51 s |
| Idle cores, from 15 s after the creation: storage; directory; coordinators and gateways | 2.9; 0.41; 0.08 |
| From SIGKILL until all are ready: the gateways; the directory; every node | 8; 9; 52 s. Each namespace then listed refs within a second |
| Most threads | 19,165, or 150 for each node |

At 6,400 creates a second, 20 million resources would take 52 minutes (extrapolated). That run needs separate machines: [the method](../docs/scale.md#method) with 100 storage hosts, and `create-empty.sh 192000` for each namespace.
