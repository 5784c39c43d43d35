# The commit path

## Problem

At 4,000 pushes/s the servers used 4.0 ms of CPU per push, most of it in the storage nodes. Counted from the code, one
commit woke about 37 threads (proposer, Raft thread, senders, receivers, flusher, appliers, and most of them again for the
message that carries only the commit index), and one ReadIndex round woke 7.

## Method

All figures are measured, in single runs unless stated, on a 32-vCPU virtual machine shared with builds and other
benchmarks (load average 80–180, one disk). The same code varied by 20% in CPU time and more in tail latency, so context
switches are the most reliable figure. Both come from `/proc/PID/task/*/schedstat` of the three storage nodes of one namespace
during `bench push`. There was no alternating comparison on a quiet host.

## Changes to the log

| Change | Replaces |
|---|---|
| A. Raft tasks run on the submitting thread, and small messages are written by it | Four hand-offs per message and its response |
| B. One uncommitted entry; waiting commands form the next | One entry per wake-up, and a leader that synced continuously |
| C. The second follower, commit indexes and the followers' apply are batched every 5 ms | Three syncs and eight messages per commit |
| D. A read queries one voter on the reader's thread, and hedges after 3 ms | Two query threads per round |
| E. Direct I/O for segments | Buffered writes |

With one ref listing per push and a fetch per ten, before and after A–D, side by side on tmpfs at 300 pushes/s, during JIT warm-up:

| Threads | Switches per push, before | After | CPU per push, before | After |
|---|---|---|---|---|
| Raft, send, receive, flush, apply (A–C) | 15.1 | 6.8 | 2.23 ms | 1.83 ms |
| ReadIndex queries (D) | 4.7 | 1.4 | 0.31 ms | 0.13 ms |
| All but the JIT compiler's CPU time | 34.1 | 21.6 | 4.55 ms | 4.10 ms |

`LogBenchmark load` on 8 cores and the disk, two rounds of 2 s each. A and B were not measured separately.

| Build | One writer, p50 | 64 writers, commands/s | 8 MiB commands | 64 readers, reads/s |
|---|---|---|---|---|
| Before | 1.22, 1.57 ms | 15,800, 19,600 | 384, 402 MB/s | 48,500, 52,800 |
| A, B, D | 0.96, 1.01 ms | 25,000, 26,200 | 324, 340 MB/s | 24,900, 26,000 |
| and C | 0.87, 1.15 ms | 12,000, 22,200 | 324, 407 MB/s | 30,400, 38,300 |
| and E | 0.94, 1.14 ms | 21,800, 24,900 | 347, 371 MB/s | 36,000, 40,800 |

D lowers the rate of 64 readers that do nothing else; it is kept because the remaining rate is far above a namespace's load.

**The guess that hand-offs were most of the CPU time was wrong.** A third fewer switches saved a tenth of the time.
The profile at 1,000 pushes/s is now flat: log syncs 13%, pack validation 10% (SHA-1 with collision detection 3.6%), apply 10%,
socket writes 10%, waiting socket reads 12%, garbage collection 7%. The storage nodes use 1.85–2.2 ms per push at that rate
without checkpoints, and about twice as much in their first 15 s, before the JIT compiler's own time. The goal of 1.2 ms is missed.

Not tried: a minimum interval between commits. It would save syncs at moderate load, at the price of latency; under heavy load
commits already take longer than any acceptable interval.

## Log writes

A C program appended 3,000 bytes and called `fdatasync`, 1,000 times, in three alternating runs:

| File | p50, µs | CPU, µs | Switches |
|---|---|---|---|
| Preallocated, buffered | 209–239 | 72–83 | 2.1 |
| Preallocated, direct | 215–232 | 63–75 | 2.1 |
| Growing, direct | 313–423 | 104–161 | 2.7–3.5 |

Direct I/O gains nothing on an idle disk. On the overloaded host its p99 was 26–32 ms against 39–48 ms buffered (two runs).
`O_DSYNC` reached 23–28 ms there; it is not used, because an entry larger than the write buffer would flush the device once per
buffer. Preallocation was skipped for a log that filled a segment within a second, which about 2,000 pushes/s do (computed). It now
depends on the size of the syncs.

## Checkpoints

At 700 pushes/s on 8 cores, the 12 s that contained a checkpoint had a p99 of 4,674 ms, and the 12 s before them 23 ms. All three
members flushed at the same index, in code that was not yet compiled. Members now start at random offsets, and receipts are copied
off the apply thread. These two were not measured apart from the changes to flushing in [drain-speed.md](drain-speed.md).

Two more causes of stalls were removed without a measurement: readers and a directory listing took the lock under which a push is
applied; and a small repository with a remainder above 1 MiB had its writers limited to 64 KiB/s, because the rate of a short
pass reflects only its latency.

## Failover

`bench drain --fault`, with a small source. No run had a client error or lost a write.

| Fault | Load | Write stall |
|---|---|---|
| SIGKILL | 700 pushes/s on one namespace, 8 cores, no move running | 0.41 s; the election took 60 ms |
| SIGKILL | 4,000 pushes/s with reads, 30 cores, at the start of a drain | 1.19 s |
| SIGKILL | 400 pushes/s, 8 cores that a drain kept busy | 2.78 s, which can include a cutover |
| SIGSTOP, before | 500 pushes/s, 8 cores | 4.86 s, until SIGCONT |
| SIGSTOP, after | The same, two runs | 2.96, 2.98 s |
| SIGSTOP, after | 4,000 pushes/s with reads, 30 cores | 2.90 s; invalid, because 469 of 47,981 pushes failed, probably at the generator's limit of 10,000 outstanding operations |

The gateway's 2 s timeout ends just before the election does, so its rotation or a stale hint led it back to the frozen leader.
Followers now withhold the hint, and the rotation skips that member for 1 s. [overload.md](overload.md) examines the rest of each stall.

## A busy volume

1,000 pushes/s and one volume in one namespace, 30 cores, 11 s per row, checkpoints every 192 MiB:

| Volume load | Push p50 / p99 |
|---|---|
| None | 4.2 / 16 ms |
| 4 KiB writes at depth 32 (2,900/s) | 8.0 / 36 ms |
| Sequential writes (95 and 120 MiB/s) | 22 / 149 and 20 / 81 ms |

A push waits for any 4 MiB entry before it, and the volume's bytes trigger checkpoints that flush every changed repository (26% of
the storage CPU time in a run at 300 pushes/s). A separate log for volumes would remove both; it is not built.

Smaller entries remove part of the wait. Single runs on 8 busy cores at 500 pushes/s, with 1 MiB writes at depth 16. The disk was
shared, and the last run was disturbed throughout.

| Entries while pushes run | Volume, MiB/s | Push p50 without, with the volume | Push p99 without, with |
|---|---|---|---|
| Up to 6 MiB | 151 | 6.6, 27.5 ms | 16, 264 ms |
| **1 MiB** | 168 | 7.8, 8.4 ms | 36, 30 ms |
| 1 MiB, and then an idle log for as long as the entry took | 104 | 5.7, 6.3 ms | 137, 57 ms |
| 256 KiB, which also ends the atomicity of longer writes | 28 | 16.3, 20.1 ms | 43, 317 ms |

Three alternating runs on a quiet 32-core machine, `bench shard push` at 1,000 pushes/s beside fio, 6 s per step. "After" also had the
[lower JIT thresholds](volume-speed.md#the-timeline-of-a-small-write), which are not the default; the rows without the other load include their effect.

| | Before (`2786901`) | After (`3c3c63e`) |
|---|---|---|
| Push p50 beside the volume, ms | 16.9, 14.5, 17.2 | 8.9, 8.7, 9.8 |
| Push p99 beside the volume, ms | 70.8, 34.5, 41.0 | 44.3, 20.6, 26.7 |
| Volume beside the pushes, MiB/s | 192, 230, 220 | 149, 158, 143 |
| Push p50 alone, ms | 4.3, 3.6, 3.9 | 3.9, 3.3, 3.9 |
| Push p99 alone, ms | 10.8, 9.4, 11.8 | 9.0, 7.7, 9.5 |
| Volume alone, MiB/s | 97, 242, 230 | 275, 288, 281 |

The volume pays about 30% of its rate, and only while other resources are written. A single request of 4 MiB is still one entry, and
the checkpoints are unchanged.

## Pipelining

### Problem

With one uncommitted entry (change B), a command waits for half a round trip on average before its own begins. On loopback that is
under a millisecond. During a drain the source's links queue for milliseconds, and volume write p50 rose from 8 to 28 ms.

### Design

MicroRaft is not patched. `Replicator` already built every request from the store, so it now also keeps the flow control (`SendWindow`),
and resets the library's back-off at each send. Commit decisions still use only the acknowledged indexes.

| Part | Why |
|---|---|
| An entry follows an uncommitted one after 2 ms; at most 16 entries or 8 MiB | An entry for each command would undo change B. A commit on loopback takes less than 2 ms, so nothing changes there |
| The follower merges the consecutive requests that are in its socket | Otherwise 16 requests cost 16 syncs, and a slow disk would be slower than before |
| The reader waits for the Raft executor before it merges | Requests that queue in the executor are not merged, and such a queue would sustain itself |
| A response says whether the follower merges | A member of 0.1.0 does not, and gets one request at a time. No feature level is needed |
| One request at a time after a rejected or withheld one | A request behind a missing payload is rejected, and would be resent on every round trip |

Rejected without building it: a follower that appends at once and syncs on another thread. It could then apply entries that it has not
synced, and the check of a volume's torn writes relies on their being in its log.

**One place had assumed a single uncommitted entry.** A payload without a known reference was kept until the entry after the applied
index was truncated. It is now kept until the entry after the last index is. This was found by reading, and no test reproduces the loss.
`PayloadStoreTest.collectorKeepsAnUnreferencedPayloadForEntriesBeyondTheAppliedIndex` fails if the collector passes the applied index. A test of the
store alone passed without the fix, which is in its caller.

### Measurements

`bench/component.sh replication NEW_DIRECTORY latency`: 16 writers with random pauses, and proxies that add 6 ms to a round trip. Three
alternating runs of three 3 s rounds, at a load average of 150 to 180. Each cell is the median round of a run.

| | p50, ms | p99, ms | Entries per command |
|---|---|---|---|
| One uncommitted entry | 21.6, 16.3, 15.2 | 96, 64, 45 | 0.20–0.23 |
| Pipelined | 12.6, 10.4, 9.7 | 35, 21, 50 | 0.64–0.68 |

The price is three times the entries on such a link, bounded by 500 more per second and group. On loopback (`load`, two alternating runs,
load average 75 to 137, median rounds) nothing changed beyond the noise:

| | One writer, p50 | 64 writers, commands/s | Entries per command | 8 MiB commands, MB/s |
|---|---|---|---|---|
| One uncommitted entry | 1.35, 0.71 ms | 19,200, 33,600 | 0.03 | 390, 504 |
| Pipelined | 0.98, 0.78 ms | 25,800, 34,500 | 0.03 | 432, 501 |

A cutover still needs `Append`, `Seal` and `Activate` in series, for the reasons in [cutover.md](cutover.md#rejected). Each now waits at most
2 ms for the entry before it instead of half a round, so the held write waits for about 3 rounds instead of 4.5 (counted, not measured).

### The batchers

**The guess that pipelining makes the batchers redundant was wrong.** Each has a job that the log does not do:

| Batcher | Why it stays |
|---|---|
| `WriteQueue` | A change is decided against the version before it, so one copy has one batch in flight. Lifting that needs the guard in [volume-speed.md](volume-speed.md#sequential-writes) |
| `WriteBatcher` | One call and one receipt for 32 writes, and no second commit for half of them |
| `ProposalQueue` | One sync and one message for the writes of many copies |

Two waits were removed, and the gain of neither was measured:

- The gateway gathered every client's writes, for up to 10 ms behind the batch in flight and 2 ms after it. That pays only if the client replaces
  each acknowledged write at once. `GatherPolicy` detects that, and sends other clients' writes immediately if at most 4 are outstanding.
- The first change to a volume's clean files syncs the dirty marker and its directory. It now runs on the replica's own apply task, like a large
  change, so neither its acknowledgement nor other copies wait for the two syncs. The volume's second write still does.

**The first `GatherPolicy` had no limit of 4, which was a mistake.** On a busy host the replacements at depth 32 come late, so it stopped gathering.
The table has the third 4 s job of three alternating runs, each series against `a2f7b61`, at load averages of 19 to 107. The new builds include pipelining.

| Depth 32 | Writes/s, before | After | CPU per write, µs, before | After |
|---|---|---|---|---|
| Without the limit | 2,342, 3,254, 2,676 | 4,041, 1,740, 2,148 | 603, 527, 518 | 484, 716, 744 |
| With it | 3,978, 4,483, 3,448 | 4,225, 4,431, 3,127 | 522, 603, 635 | 587, 598, 571 |

## One write at depth 1

A trace of the system calls of the gateway and three storage nodes (`perf record -e raw_syscalls:*`), at a load average above 200, so the
waits are inflated. This is one of the fastest writes of a cluster that had served about 700: 10.6 ms from request to request.

| Part of the critical path | ms |
|---|---|
| Java code: gateway 0.4 and 0.3; leader 0.8 to parse, 0.4 to decide and propose, 0.4 for the response, 0.5 to apply and reply; follower 0.4 | 3.2 |
| The follower's direct write and `fdatasync`; the leader's own ran 1.5 ms late, because its thread was preempted | 1.5, and 1.0 more |
| Waiting for a processor after seven wake-ups, and fio | the rest |

There is no timer, no ReadIndex round and no second sync in series, and the leader sends before it syncs. The floor of this design on an idle
machine is one sync of 0.23 ms and eight wake-ups of 20 to 100 µs, or 0.4 to 1.0 ms before any code runs (computed). The target of 1 ms
therefore leaves almost nothing for code, of which the largest part is slow because it is cold: it runs once per commit, and the optimizing
compiler waits for 5,000 calls. The profile is flat; no Java method has more than 0.4%.

Single runs in jobs of 4 to 5 s, at a load average of 72 to 88. CPU time is that of the gateway and the three members, without the compilers.

| JVM options | Depth 1, writes/s | CPU per write, ms |
|---|---|---|
| Default, two runs | 158–183 | 5.6–7.1 |
| `-XX:-AOTReplayTraining` | 109–180 | 5.5–7.9 |
| `CompileThresholdScaling` of 0.1 for the packages on the write path | 199–212 | 4.7–5.4 |
| The [lower thresholds](volume-speed.md#the-timeline-of-a-small-write) for all code | 225–326 | 3.0–4.2 |

The last row also used about 40% more compiler time in its first 10 s. Compilation is part of the stall at the start of a drain, so the defaults
are unchanged. **Both targets for small writes remain missed.**

## Small writes became slower than in 0.1.0

### Problem

On a quiet machine `bench/volume-writes.sh` gave these writes/s. The runs did not alternate, and the later build's followed two heavy disk benchmarks.

| | Depth 32 | Depth 1 |
|---|---|---|
| `006c4ee` | 8,465, 8,355, 8,612 | 661, 672, 674 |
| With pipelining, the overwrite check and the memory budget | 6,465, 7,099, 7,029 | 609, 519, 523 |

### Method

All figures below are measured on 10 cores of a shared host, where one build varied by a factor of three between runs. Two methods reduce that noise:

- **Switches.** Temporary code, which was not committed, changed one behavior every 80 ms, in random order, during one fio job. Unless stated, the replicas' data
  was evicted from the page cache before each round. A result is the change in writes/s, with its standard error. Work that a variant defers is charged to the next one.
- **Paired jobs.** One cluster had a namespace and a gateway of each build, and 16 to 25 jobs of 0.4 s went to each in turn. A result is the median ratio.

### Cause

| Switch (load average 17 to 22) | Depth 32 | Depth 1 |
|---|---|---|
| **No [overwrite check](volume-overwrite-check.md)** | **+15 ± 5%** | 0 ± 2% |
| The same, with the data in the page cache (load average 9) | 0 ± 3% | |
| One uncommitted entry | +2 ± 3% | −2 ± 2% |
| Gathering for every client | −2 ± 5% | −4 ± 3% |

At depth 32 the cause is the overwrite check's cache misses, not its hashing. The benchmark fills the volume with direct writes, so the first overwrite of
a chunk reads it from the device, on three replicas that share one disk. **The read stays, because the check needs it.**

At depth 1 no single cause was found. Profiles of both builds differ by the check, by a route lookup for the memory budget (2% of the gateway's
CPU time), and by the 50 ms ticks of idle multiplexed connections on the storage nodes. The memory budget had no switch.

### Attempts

| Switch | Depth 32 | Depth 1 | Result |
|---|---|---|---|
| F. A commit of 64 KiB is announced at once, so the followers use the disk between two syncs | +2 ± 3% | | Kept, `3aae5c27` |
| F, and the deferral timer sends nothing before a request is due | +4 ± 3% | | Kept, the same commit; "F" below |
| G. The thread that sent a batch writes its replies | +8 ± 3% with F | +2 ± 3%, +5 ± 3% | Kept, `2a3738e1` |
| Every commit is announced at once | | −3 ± 2% | |
| A deferral of 20 ms | −3 ± 3% | 0 ± 3% | |
| Batches are sent on platform threads | | 0 ± 3% | |
| The leader responds before it applies a small change | | −3 ± 4% | |
| The proposer writes entries of 512 KiB to the socket itself | +1 ± 4% | | It could block |
| Connections keep their large buffers | +3 ± 4% | | Costs memory |
| No search for a hole before the check's read | +2 ± 5% | | |
| Writeback on the writing thread | +7 ± 4%; 0 ± 3% if cached | | Reads would wait for it |
| F, and writeback after 1 MiB | +1 ± 3% | | |
| F, and writeback after 4 MiB; no writeback without F | +17 ± 3%; +20 ± 4% | | Not a gain: the work moves to the next variant |

F and G are each within two standard errors of no gain. They are kept for their sum, which whole builds did not confirm:

| Paired jobs; one value per cluster | Depth 32 | Depth 1 | Load average |
|---|---|---|---|
| `6aa7ae2e` against `006c4ee` | 0.91, 0.92, 0.96 | 0.97, 0.85, 0.85 | 9 to 63 |
| With F and G, against `006c4ee`, in the same clusters | 0.88, 1.01, 0.94 | 0.91, 0.92, 0.92 | |
| The same, under a profiler | | 0.84 | 93 |
| With F and G, against `6aa7ae2e` | 1.30, 0.94 | 1.05, 0.98 | 84 to 149 |

`bench/volume-writes.sh`, alternating. The load average was 13 to 38 in three rounds, and rose from 51 to 135 during the fourth.

| | Depth 32 | Depth 1 |
|---|---|---|
| `006c4ee` | 8,670, 7,246, 5,786, 2,022 | 351, 560, 417, 175 |
| `6aa7ae2e` | 6,099, 7,662, 6,644, 2,260 | 365, 668, 346, 249 |
| With F and G | 5,385, 6,743, 6,531, 1,186 | 269, 520, 439, 137 |
| And earlier compilation | 5,748, 5,492, 6,313, 768 | 563, 656, 659, 110 |

**The regression is not shown to be removed, and both targets remain missed.** Earlier compilation is `-XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining
-XX:Tier4InvocationThreshold=1000 -XX:Tier3InvokeNotifyFreqLog=8` in `MOVER_NODE_JAVA_OPTIONS`. In one cluster of paired jobs it raised depth 1 from 441 to 660 writes/s.
It shortens the warm-up, and is not the default because its cost in a drain is unmeasured.

Pushes did not change. `bench push --push-rate 2000`, alternating, at load averages of 55 to 127; 8,000/s needs more than 10 cores.

| | CPU per push, ms | p99, ms |
|---|---|---|
| `6aa7ae2e` | 3.67, 3.99, 4.05 | 162, 87, 81 |
| With F and G | 3.72, 4.03, 3.95 | 93, 225, 67 |
| `6aa7ae2e`, with an entry for each command, appended at once | 3.93, 3.63, 3.96 | 82, 1,052, 103 |

### Removing each batcher

None was deleted. The load is one volume at depth 32 unless stated.

| Switch | Writes/s | Other cost |
|---|---|---|
| `WriteBatcher` sends each write alone, 64 at a time | −65 ± 3% | |
| No `GatherPolicy`: batches leave at once | +3, −2 and (cached) −9%; −11 ± 2% at depth 4; −5 ± 2% at depth 128 | 404 µs of CPU per write instead of 254 |
| Instead of it, at most 1, 2, 3 or 4 batches in flight | −25, −19, −17, −14%, each ± 3% | |
| No `GatherPolicy`, and `WriteQueue` commits one call at a time | −58 ± 3% | |
| Neither `WriteBatcher` nor `WriteQueue` combines | −87 ± 3% | |
| `ProposalQueue` appends each command at once; 8 volumes at depth 1 | +7 ± 3%; −23% in four separate jobs | The push runs above |

The last row is inconclusive. `ProposalQueue` stays, because it also holds the proposals until they are applied, and bounds the uncommitted entries.
`WriteQueue` could go only if a copy had several entries in flight, which was not built.

## The two changes on a dedicated machine

Five alternating runs of `bench/volume-writes.sh` gave medians of 7,396 and 7,524 writes/s at depth 32 before and after `2a3738e1` and `3aae5c27`, and 662 and 647 at depth 1.
Both differences are inside the ranges (6,964–7,703 and 603–754 before), so no gain is shown.

## The rules in 0.4.0

An entry is committed when a majority has synced it, so the followers suffice if the leader's disk is slow. Only the write to a volume's image waits for the leader's own sync. The leader sends
it at once to the faster follower, and to the other after 40–60 ms, after 256 KiB, or once the commit is 3–8 ms late. Followers apply entries as rarely, unless a request waits for them. A follower appends an entry only when its payloads are on disk.

The log is pipelined. Commands form an entry when the previous one has committed or is 2 ms old, with up to 16 entries or 8 MiB uncommitted.
A follower syncs once for all requests that wait for it. A repository commits one batch at a time. A volume has up to 8 uncommitted, each of which names the one that it was decided on, and is rejected after any other.

Reads use ReadIndex without leases: concurrent readers share one round in which a majority confirms the leader's term. A follower serves a [streamed read](../docs/request-path.md#streamed-reads) only at or above the version that such a round has confirmed.
A read that waits for the leader to apply an entry repeats the round every 500 ms, and goes to the new leader once there is one.
