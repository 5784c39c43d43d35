# Runs on many machines

Every figure is measured, once. No acknowledged write was lost and no answer was wrong.
The last section has [100 namespaces and 20 million resources](#100-namespaces-and-20-million-resources); the others are from before 0.1.0.

| Claim | Measured on [96 machines](#full-size), at `2a00410` | Not measured |
|---|---|---|
| Key count | 2,100,000 repositories and 90,000 volumes in 60 namespaces, each with content in three replica directories | Ten times that, except for [the directory alone](directory-store.md#capacity) |
| Bytes | 28.7 GB imported, before replication; 1.5–2.4 GB per drain | 180 TB, or a drain that bandwidth limits; see the extrapolation in [Sizing](../docs/deployment.md#sizing) |
| Push rate | 4,000/s with 20,000 reads/s beside drains and sweeps; 42,000/s for 15 s without them | More than 5 minutes of continuous load |

Two smaller runs are at the later commit `9102a9b`:

| Run | Result |
|---|---|
| [Drain with faults](#drain-with-faults), 22 machines | All moves finished, and the source did not stay overloaded. But **232 of 214,580 pushes failed and 13% took over 2 s** |
| [Push capacity](#push-capacity-at-6-and-20-namespaces), one-core machines, no checkpoints | 20 namespaces reach 83% of linear. 60 were measured only at `2a00410`: **[at most 70%](#push-capacity-at-60-namespaces)** |

## Method

The machines were virtual, with 4 GiB per core, on shared hosts; processor speeds may differ by a factor of two. The network was a
user-space tunnel with a round trip of at least 1–2 ms and an MTU of 60,000 bytes. CPU figures include the tunnel. All connections used TLS.

A push rate is *sustained* if, in every shard (load generator), 99.9% of the pushes are acknowledged within 2 s. Each step lasts 15 s after
3 s of warm-up, without reads.

| When | Check |
|---|---|
| Each generated push | The advertisement shows the branch's last acknowledged value |
| Each ref listing | `main` has its imported value |
| Each fetch | Every object is hashed, and all that the commit adds is present |
| After a run | Every resource imported into the drained namespaces, and every repository written: refs and all reachable objects, or all blocks. Each shard of a drain clones 200 with stock git. Values of earlier runs' branches are ignored |
| `verify` | The same for every repository, and for every volume outside `--source` |

A read-back retries for 30 s. It counts a write as *lost* if the answer differs, and as *unread* if there is none. Both fail the run.

Counts below are sums over the shards. Cutover percentiles are over all probed moves; other percentiles are those of the worst shard.

The two smaller runs use the scripts in `bench/scale`. Each variable is a comma-separated list of hosts.

```sh
create-topology.sh $DIRECTORY_HOSTS $GATEWAY_HOSTS $STORAGE_HOSTS $SOURCE_HOSTS >topology.json   # no source for push capacity
mover cluster configure topology.json --output site
start-nodes.sh site/hosts/HOST LOG_DIRECTORY                                                     # on each host
```

On the clients, set `MOVER_URL` to all gateways, and `MOVER_TOKEN` and `MOVER_CA_FILE`. Run each command with `--index` on all of them at once.

## Drain with faults

Commit `9102a9b`. The source has the population, machine size and traffic of the [full-size drain](#drains): 35,000 repositories and
1,500 volumes with content, and per second 1,000 pushes, 4,000 ref listings, 1,000 fetches and 240 volume writes, plus 12 stock git clients
and 12 probes. The traffic follows the resources to their destinations.

**Scaled down:** the other namespaces are 5 instead of 59, with 5,200 resources and a tenth of that git traffic, and the gateways are 5 instead of 20.

| Machines | Cores each | Processes on each | Mean cores used in the drain: all; busiest machine |
|---|---|---|---|
| 3 | 8 | A member of the source | 6.9; 3.0 |
| 5 | 5 | Members of three destinations | 16.2; 4.2 |
| 5 | 3 | A gateway | 7.5; 1.9 |
| 3 | 3 | A directory member and a coordinator | 3.3; 1.4 |
| 6 | 4 | A load generator | 9.3; 1.7 |

All data was on 8 GiB loop devices with journaled ext4, on which a power loss drops unsynced writes. Their few inodes were the reason for
`storage.reservedSpace=64MiB`.

```sh
create-workload.sh faults >faults.json
mover bench shard import --workload faults.json --count 4 --index $INDEX --concurrency 48
mover bench shard verify --workload faults.json --count 2 --index $INDEX --concurrency 64
mover bench shard drain  --workload faults.json --count 6 --index $INDEX --concurrency 48
drain-and-sweep.sh ns-1            # on one machine, two minutes later
```

| Seconds after the drain request | Fault |
|---|---|
| 11–16 | Power loss: the source's leader |
| 21–26, 52–57 | Power loss: a destination's leader |
| 29–34 | Power loss: the directory's leader, and a coordinator that ran no move |
| 41–49 | Partition: the source's new leader and a destination's leader |
| 61–69 | Partition: the source's third member |
| 73–78 | Power loss: a gateway |

| Measure | Result |
|---|---|
| Moves, up to 256 at once; none failed | 36,500 |
| Until the last switch | 143 s (255/s) |
| Until the last sweep had emptied the source's disks | 200 s; a sweep took 2–67 s |
| Pushes offered; failed; over 2 s | 214,580; **232; 28,796** |
| Reads offered; failed; over 2 s | 1,077,911; 537; 108,152 |
| Volume writes offered; failed; over 2 s | 46,737; 0; 314 |
| Push p50 / p99 / maximum, with retries | 88 ms / 47 s / 96 s |
| Cutover delay p50 / p99 / maximum, 845 probed moves | 101 ms / 15 s / 70 s |
| Writes lost or unread | 0 of 526,537 |
| Failed client attempts, including those before the drain | 59,437 |

**Bottlenecks.** In the 80 s after the last fault, the source's leader used 2.3 of its 8 cores. Two other parts were saturated, and the
results do not attribute late pushes to either:

- **The restarted gateway**, for about 90 s, with 15,000 sockets against 800 on the others. The shards sent a cold JVM
  a fifth of all requests at once, and opened a TLS connection for each that waited. The fix was [measured on one host](tls.md#a-restarted-gateway-under-load) only.
- **The destinations.** The failovers left all five leaders on two machines, which used 3.9 and 4.2 of their 5 cores.

The cold load generators also saturated their own machines at first: 9,594 of the 97,595 pushes before the drain took over 2 s.

## Push capacity at 6 and 20 namespaces

Commit `9102a9b`. Every server machine has **one core**: one per namespace with three storage nodes, a gateway per two namespaces, and three
for the directory and the coordinators. Each shard has a machine with four. Each size starts with empty data directories and new processes.

**Scaled down:** a namespace has 1,000 repositories, and the Zipf exponent is 0.5. `log.checkpointInterval=1h` keeps checkpoints out of the
steps, so the rates **exclude their cost**.

```sh
export MOVER_JAVA_OPTIONS="-Xms256m -Xmn128m -Xmx1g -XX:MaxInlineLevel=4 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500"   # servers
create-workload.sh capacity 20 >capacity.json
mover bench shard import --workload capacity.json --count 2 --index $INDEX --concurrency 80
mover bench shard push   --workload capacity.json --count 2 --index $INDEX --concurrency 160 \
  --source "$(seq -s, -f ns-%g 20)" --warmup 40s --push-rate 640,720,800,880,960
```

| | 6 namespaces | 20 namespaces |
|---|---|---|
| Storage machines; gateways; shards | 6; 3; 1 | 20; 10; 2 |
| First step, per namespace | 48/s | 64/s |
| Sustained pushes/s; per namespace | 576; 96 | 1,600; 80: **83% of linear** |
| Pushes at that rate; failed; over 2 s | 8,659; 0; 0 | 23,834; 0; 10 |
| p50 / p99 | 67 / 1,554 ms | 77 / 1,074 ms |
| Cores used: storage, gateways, directory and coordinators | 4.2, 1.2, 0.4 | 12.6, 4.2, 0.5 |
| CPU of a storage machine with 0, 1, 2, 3 leaders, including steal time | 57%, 88%, 96%, none | 48%, 71%, 96%, 100% |
| Next step: pushes/s; over 2 s | 648; 30 of 9,802 | 1,760; 275 of 26,451 |
| Writes lost or unread | 0 of 84,352 | 0 of 176,924 |

The steps are about 10% apart, so the ratio of the true limits lies between 74% and 92%.

**Bottleneck:** the CPU of the machines with two or three leaders. That build did not [balance leaders](../docs/replication.md#leader-balancing), and at 20 namespaces eight machines had none.

## Full size

Commit `2a00410`, which did not yet [pace](../docs/operations-drain.md) drains. The hypervisor withheld about 35 of the 723 cores under load.

| Machines | Cores each | Processes on each |
|---|---|---|
| 60 | 8 | Three storage nodes; the members of a namespace are on three machines |
| 20 | 6 | A gateway |
| 3 | 8 | A directory member and a coordinator |
| 12 | 8 | A load generator |
| 1 | 3 | The operator's commands |

The directory members and every third namespace (ns-2, ns-5, …) used an 8 GiB loop device with journaled ext4, on which a power
loss drops unsynced writes. It has the inodes for only one storage node. The other namespaces shared a virtual disk with ext4
without a journal, mounted with `discard`; for them a power loss is a SIGKILL.

The nodes were [deployed](../docs/deployment.md) with `cluster configure` and `node run` from a script, with TLS, the unit's JVM options,
20,000 file descriptors, `sweep.oldCopyRetention=0s` and `sweep.deletedRetention=7m`. All 206 were ready about 7 s after their start.

### Commands

`INDEX` is 0 to 11; commands without it run on one machine. The resources stay in the cluster.

```sh
mover bench shard sweep  --workload sweep &     # prints old replicas for you to modify, then waits for the drain
mover bench shard import --count 12 --index $INDEX --concurrency 192
mover bench shard push   --count 12 --index $INDEX --workload capacity.json \
  --source "$(seq -s, -f ns-%g 60)" --push-rate 1750,2500,3000,3500,4000
mover bench shard drain  --count 12 --index $INDEX --source ns-1
bench/scale/drain-and-sweep.sh ns-1             # when the shards print "Waiting for a drain"
mover bench shard verify --count 12 --index $INDEX --concurrency 96 --source ns-1     # list every drained namespace
```

The workload is `bench/workloads/full-scale.json`: repositories of 1 KiB to 1 MiB (median 4 KiB), volumes
with 16–128 KiB of data, and the [standard clients](../docs/benchmark.md#traffic). Its counts of stock git clients, probes and
written volumes are per shard. `capacity.json` is that file with `sourceFraction` 1, `warmupSeconds` 3 and `referenceSeconds` 15.

### Import

Creating the 2,190,000 resources took 128 s, and filling them 78 s more. After all runs, a storage node with about 37,000
replicas used up to 517,000 inodes.

### Drains

The traffic per second was 4,000 pushes, 16,000 ref listings, 4,000 fetches and 240 volume writes, plus 12 stock git clients
and 12 probes. The drained namespaces received a quarter of the generated git traffic (5% in the last column) and all of the rest.
Full sweeps ran back to back.

| | One namespace | Three at once | Across 80 ms |
|---|---|---|---|
| Concurrent moves; destinations | 256 (default); 59 | 3 × 256; 28 | 600; 28 |
| Moves; none failed | 36,501 | 112,003 | 37,328 |
| Until the last switch | 68 s (534/s) | 65–69 s each (544–574/s each) | 61 s (612/s) |
| Until the last sweep had emptied the source's disks | 242 s | 190 s | 156 s |
| A full sweep | 14–104 s | 20–98 s | 12–80 s |
| Pushes offered | 785,923 | 713,763 | 569,563 |
| Failed; over 2 s | 0; 413 | 0; 14 | 96; 1,158 |
| Push p50 / p99 / maximum | 34 / 490 / 2,742 ms | 29 / 158 / 2,488 ms | 34 ms / 3.7 s / 9.2 s |
| Cutover delay p50 / p99 / maximum | 71 / 464 / 760 ms | 47 / 147 / 317 ms | 132 / 417 / 3,569 ms |
| Probed moves | 1,495 | 1,591 | 670 |
| Writes lost or unread | 0 of 2,208,598 | 0 of 2,156,205 | 0 of 1,738,645 |
| Failed client attempts | 72 | 7,611 | 65,160 |
| Cores: storage, gateways, directory and coordinators | 108, 34, 6 | 119, 35, 9 | 115, 41, 8 |

Latencies include the client's retries. In the first two columns, the sampled failed attempts are those of one load generator
that ran out of file descriptors.

**Bottlenecks.** During the moves of one namespace, the busiest source machine used 5.3–6.6 of its 8 cores, and 5 of them before
the drain. Afterwards the source's disks limited the sweeps, to about 200 deleted copies/s, with up to 4 cores in I/O wait.

#### Across 80 ms

The source's machines were 80 ms from the other storage machines, and near everything else. By the coordinator's clock, the
median cutover of the first 10,000 moves took 45 ms without a pause (9,832 moves) and 187 ms with one (167). The difference leaves
room for one long round trip, which the transfer of the remainder needs.

The final `verify` overlapped the first minute of this drain on some clients, and three ran out of file descriptors. One of them has
all the failed pushes and 1,073 of the late ones. For the other eleven shards, push latency was at most 34 / 407 / 3,314 ms.

### The sweep beside the moves

`bench shard sweep` placed these cases in the other 59 namespaces during the first drain. All outcomes were the required ones.

| Case | Repositories + volumes | Outcome |
|---|---|---|
| Moved, then deleted for longer than the retention | 1,000 + 200 | Both copies and the name reclaimed |
| Deleted within the retention | 200 + 50 | Restored and intact |
| Expired, and restored while the sweeps ran | 200 + 50 | 8 restored and intact; 242 refused and reclaimed |
| Expired, but pinned by a held move | 20 + 5 | Both copies kept; then restored, moved and intact |
| Held move cancelled while the sweeps ran | 20 + 5 | Staging copy deleted; source intact |
| Expired, with a ref added to an old replica on disk | 3 | DIVERGED; the old copy and the name kept |
| A directory that no record explains | 3 | Reported by every sweep and kept |
| Attempts to create these names in another letter case | 12,364 | Accepted only for reclaimed resources |

The next sweep took 6.5 s and counted 6,571,014 directories, exactly the expected number. After all drains, a listing of the
180 data directories matched the last sweep's count, and the 18 drained nodes held nothing.

### Push capacity at 60 namespaces

The first step follows 23 s of unreported load. The cluster sustained 42,000 pushes/s, or 700 per namespace. On parts of it, 6 and 20
namespaces sustained at least 1,000 each, by the logs of runs without a read-back. So this is **at most 70% of linear**; the target is 80%.

| Offered/s at 60 | Failed | Over 2 s | p50 / p99 ms | Storage / gateway cores |
|---|---|---|---|---|
| 21,000 | 0 | 0 | 26 / 314 | 146 / 43 |
| 30,000 | 0 | 0 | 39 / 621 | 227 / 51 |
| 36,000 | 0 | 0 | 51 / 215 | 258 / 59 |
| 42,000 | 0 | 0 | 47 / 534 | 229 / 62 |
| 48,000 | 0 | 16,310 of 719,496 | 77 / 21,725 | 279 / 66 |

None of the 5,985,101 writes read back was lost. No step meets the 50 ms p99 of `bench push`. At 48,000/s the storage machines used
58% of their cores, and the late pushes are the share of one or two namespaces, so the slowest namespace is probably the limit.

### Read-back of the whole population

| After | `--concurrency` | Duration | Writes checked | Lost | Unread | Failed attempts |
|---|---|---|---|---|---|---|
| [A drain with faults](scale.md#the-drain-with-faults) | 192 | 191 s | 5,328,592 | 0 | **150, in 12 volumes** | 55 |
| Five drains and all capacity runs | 96 | 216 s | 5,270,356 | 0 | 0 | 15 |

The sampled failures are connections that were reset, closed or unanswered, and for the 12 volumes that outlasted the retries. The likely cause is
packet loss from the readers' own traffic, which delays an NBD handshake beyond the gateway's 10 s timeout; gateways [log and count](../docs/monitoring.md) that.
On one host behind a 500 Mbit/s link, a read-back of 3,000 volumes had the same failures at a concurrency of 192 (23 attempts, 8 volumes unread), and none at 16.

## One host

`bench/scale/one-host.sh NEW_DIRECTORY`, once, at commit `9102a9b`, on 30 cores of a VM with 125 GiB. Only ns-1 has content.

| Step | Result |
|---|---|
| `cluster up --namespaces 60`: 187 processes | 23 s |
| Idle, 30–60 s after that | 3.02 cores; 31 GiB of proportional set size |
| Bulk creation of 2,153,500 empty resources | 131 s |
| Import of 35,000 repositories and 1,500 volumes | 20 s |
| From a gateway's start to its first ref listing | 1 s |
| `repo list` of 2,100,000 in a 128 MiB heap | 64 s |
| Drain of ns-1 to the 59 others under 1,000 pushes/s | 36,499 moves ended within 8 minutes, and the last after 10.5. **The host then ran out of memory**, with 20,495 old copies reclaimed. The run was ended, and nothing was read back |

Destination nodes grew to about 550 MiB each, and the host had up to 27,500 threads. The script therefore drains to three namespaces only,
which has not been measured at this size. With 3 namespaces, at `624a1a7`, the same drain
emptied the source in 343 s on 16 shared cores, and lost none of 511,095 writes.

## 100 namespaces and 20 million resources

Commit `976d6da5`, with TLS. The question was whether a cluster of the target's size starts, idles and restarts, and what push capacity it has. Each of 100 storage hosts had **one core** and 4 GiB for three members
with heaps of 900 MiB, **without the trained start-up cache**. There were 3 directory hosts, 10 gateways and 6 clients. The resources were empty.

| Step | Result |
|---|---|
| Start | All nodes were ready within 200 s; it was not timed more closely |
| Creation of 20,022,800 resources | 2,066 s: 12,000 a second at first, and 9,000 at the end. The directory's apply thread was 95% busy, and its database had 2.6 GB at 13 million |
| Idle cores, 10–40 s later | A storage host 0.05 at the median; the directory's leader 1.9; a gateway 1.2–1.7, which was not examined |
| After SIGKILL of every node, until the first; half; 90%; all of the namespaces served a ref listing | 40; 56; 74; 104 s |
| Until the gateways had every route | 148–173 s, in 2.2 GiB of heap. They then used 0.02 cores |

### Push capacity at 6 and 60 namespaces

`bench/scale/measure-capacity.sh` ran a few minutes after that restart, with 1,000 more repositories in each namespace. A step lasts 22 s, and checkpoints have their default interval.
Each set of 6 namespaces had one gateway, and 60 had ten. In the ring of hosts, 6 namespaces share 8 of them and 60 share 62, which favours the former.

| Namespaces | Pushes/s for each | Over 2 s | p50; p99 |
|---|---|---|---|
| 6, three sets at once | **115, 80 and 115** were sustained | At most 0.01% | 18–41 ms; 0.1–1.2 s |
| 60 | 80 | **0.75%**, and 11 failed attempts | 50 ms; 1.8 s |
| 60, four minutes later | 50 | **0.28%** | 25 ms; 1.3 s |

No rate was sustained at 60, so that is **under 43% of linear, against a target of 80%**. The median shows spare capacity at both rates: the tail fails. Some pushes of the import before it timed out.

### What was late

By the gateways' logs, five members had most of the late pushes at 80 a second, each during 3–20 s. Their hosts had lost 3–5% of their time to other tenants, as the median host had. So no bad host is the cause.
**Four of the five had just become the leader,** on a core that two other members used, and probably with uncompiled code. There were 24 changes of leader in that minute, and 16 in that of the second run.
One episode spoils a step of 60 namespaces, and they have ten times as many as 6.

The nodes logged neither collections nor checkpoints, so the cause of the elections is inferred. Checkpoints of 200,000 copies were timed on a shared host instead, with the same heap and one collector thread
(one simultaneous pair, five checkpoints each):

| For each checkpoint | Before | Streamed |
|---|---|---|
| CPU time of its thread; of the collector | 1,140; 690 ms | 700; 240 ms |
| The apply thread is blocked for | 200 ms | 150 ms |
| Collection pauses of the three members: the longest; the sum for each | 83 ms; 120–200 ms | 27 ms; 30–50 ms |

- **A checkpoint built three lists of every copy,** and the whole file twice. It now builds one copy at a time, and streams it.
- **An idle period removed the checkpoints' jitter.** Every member was overdue, so the first write started all checkpoints at once: 6 s of work for each core. Followers reported a silent leader 22 times in the first 4 s of the second run,
  and less than once in 2 s before it. An idle member now begins a new interval. Its gain was not measured.

**The run was not repeated with these changes.** What stands in the way:

- A checkpoint still writes every record, so it costs about 1 s at 200,000 copies however few have changed. Writing only the changed ones needs a new format.
- One core for three members leaves nothing for a new leader's compilation. A [deployment](../docs/deployment.md#sizing) has two cores for each member, and the trained cache.
