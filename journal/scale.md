# What appeared only on many machines

[docs/scale.md](../docs/scale.md) has the second full-size run. The first, at `ba8c0ef` on 95 machines, is in that page's history.
Between them were two rehearsals on 18 machines. Each was made once, so a cause is marked as inferred unless it was observed.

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
| After two failovers, a leader near saturation stayed overloaded | Its read queue was full, and 20 gateways resent each held request at least every 100 ms. Refusing took 15% of its CPU time, reading frames 12%, garbage collection 23% | [Queues and windows in the gateways](overload.md). Not measured again at this size |
| The source was empty 174 s after the last switch | Two sweeps of 96 and 104 s with the source in I/O wait: 200 copies/s, against 570 on the journaled disk without `discard` | Open. It delays free space, not writers |
| 60 namespaces sustain 700 pushes/s each; 6 and 20 sustain 1,000 | Uniform load meets the slowest of more machines. The large run also came first, 40 s after the import (both inferred) | Open. The generator needs latencies by namespace to tell these apart |
| The directory's leader used 4 cores for two minutes after the last switch | Twelve probes list the COPYING moves continuously, and each listing skips that index's 36,500 RocksDB tombstones (inferred) | Open |
| Bulk creation runs at 15,400–17,100/s | The directory's apply thread used 74–99% of a core in the first run | Kept: two minutes, once |
| A small file system reached 517,067 of 524,288 inodes with half of its bytes free | Placement and `storage.reservedSpace` counted only bytes | A rule in the sizing table |
| On one host with 187 nodes and the test suite, two source nodes halted with `unable to create native thread` (`7b5f55a`) | The apply thread started a thread for each retired copy that needed a flush, without a bound. With slow syncs they accumulated up to the host's 32,768 process ids (inferred) | The run has not been repeated |
| The first command hung for three minutes on 2 of 96 machines | The start-up cache's training cluster lost a port to an outgoing connection, and its threads kept the JVM alive | Ports lie outside the kernel's ephemeral range |

**Wrong guess:** that the directory would limit three drains. In both runs, each was about as fast as a single one.

## The load generator

One process cannot import and track 2.19 million resources in minutes. The options were a controller that drives workers, or
independent shards that derive their resources from the workload's seed. Shards were chosen: they need no protocol and no state
file, and one import serves many runs. The costs are that a run checks the values of only its own branches and the imported refs,
and that latency percentiles are not merged.

The first run's read-back did not finish, and counted 217 writes as lost whose volumes it could not attach or connect to. It did not
retry, and its 3,072 readers all used the first gateway, which admits 1,024 API requests. That is a sufficient cause, but perhaps not the
only one: with 192 readers per gateway, the second run still saw some connections reset.

Those resets did not reproduce on one host: with TLS and one gateway, five read-backs of 4,500 resources, over half of them volumes, at a
concurrency of 192 and 768 had no error. The listen backlog (1,024) and the connection limit (16,384) are far above 192. Stopping the
client for 12 s during a read-back gave 34 failed attempts (broken pipe, end of stream, terminated TLS handshake), as the 10 s
handshake timeout predicts; that timeout logged nothing. Each reader fetches 1 MiB at a time, so packet loss in the tunnel may have delayed handshakes that
long. This is a guess. The timeout is unchanged, and every refusal is now logged and counted.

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
