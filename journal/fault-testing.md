# Random faults on real processes

## Problem

The [simulator](simulator.md) covers the protocol's decisions, but not Raft, files, fsync or the gateway's replay.
Scripted tests cover only the schedules that their authors expected. The promises needed a check that was written
apart from the servers and judges only what clients and disks show.

## Options

| Option | Verdict |
|---|---|
| Compare the final state with the acknowledged writes | Misses a stale read, and a lost block that is written again |
| A general linearizability search | Exponential in the calls with an unknown outcome, of which a run has about a thousand. Not built |
| Unique values, with the order given by each push's old value and each block write's number | Chosen: one sort and one pass for each ref and block |
| Partitions by packet filter | Needs root. Not built |
| A TCP proxy for each ordered pair of nodes | Chosen. It can also deliver bytes after their sender has died |

## Runs before the final check

Measured on one shared host with 32 cores, at load averages from 85 to 300.
[fault-runs.md](fault-runs.md) has the last runs before 0.1.0.

| Seeds | `--faults` | Faults | Result |
|---|---|---|---|
| 2, 11, 12, 22, 23 | all | 795 | No defect; three false reports (below) |
| 31 | `FAILPOINT_HALT,WIPE_DISK` | 527 | No violation |
| 50, 51 | all | 469 | A gateway halted on SIGTERM |
| 41 | `FAILPOINT_HALT` | 645 | Two volumes were activated without their last writes |
| 61 | `LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK` | 62 | No namespace recovered |
| 41 and 61 to 63, after the fixes | as before | 872 | No defect; one false report (below) |

The first 1,791 faults found no serious defect. Both serious ones came from runs that repeat one kind of fault.

Later runs on the same host, none with a violation:

| Commit | Options | Faults | Acknowledged writes | Completed moves |
|---|---|---|---|---|
| `15fdebf` | `--seed 1 --runs 2 --duration 5m` | 509 | 62,451 | 659 |
| `15fdebf` | `--seed 3 --duration 11m --faults FAILPOINT_HALT` | 636 | 75,523 | 936 |
| `15fdebf` | `--seed 4 --runs 2 --duration 5m --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND` | 492 | 53,634 | 511 |
| `7a295be` | `--seed 6 --runs 2 --duration 4m` | 407 | 63,006 | 740 |
| `7a295be` | `--seed 9 --duration 9m --faults FAILPOINT_HALT` | 528 | 70,597 | 905 |

Power loss on three virtual machines of 6 cores, with 18 resources, when the log still used buffered writes:

| Build | Power losses: all hosts, one host | Acknowledged writes | Completed moves | Result |
|---|---|---|---|---|
| `7a295be`, default checkpoints | 18, 4 | 26,699 | 435 | No violation |
| `7a295be`, checkpoints every 2 s | 18, 3 | 31,691 | 472 | No violation |
| `25a838e`, checkpoints every 2 s, with 11 partitions | 11, 9 | 48,152 | 637 | No violation |
| `650a0ec`, checkpoints every 2 s | 12, 8 | 44,912 | 774 | No violation |
| `650a0ec`, default checkpoints, disks limited to 2,000 IOPS | 13, 12 | 38,498 | 590 | No violation |
| `25a838e`, log fsync removed (`SegmentFile.sync`) | 1, 0 | | | 31 violations, 10 of them `DURABLE_WRITES` |
| `25a838e`, replica fsyncs removed (`DurableFiles.sync`) | 1, 0 | | | 20 violations: all 12 permanent resources failed the final write and read |

## Load that reaches the batched paths

With 18 resources, a drain has about six moves, so it never reached its concurrency of 256, and nothing showed that it used the
shared `syncfs`. `--cold-resources 900` raised the completed moves of a 5-minute run on 8 cores from about 300 to about 3,700.
`--think-time 10ms` alone raised its acknowledged writes from about 31,000 to about 71,000.

At `2294d2f`, 12 runs on one host (3,204 faults) and two runs with power loss (320,167 writes, 22,586 moves) had no violation.

The control for the shared `syncfs` was `strace -e inject=syncfs:retval=0` on the storage nodes, which needs no special build.

## The check at 03ed75a

21 runs, each on its own virtual machine with 8 cores, had no violation in a client history. One had
[a false report](#an-fsck-that-overlapped-a-merge). They halted a node at 149 of 154 failpoints.

| Options | Faults | Acknowledged writes | Completed moves |
|---|---|---|---|
| `--seed 1 --duration 5m`, and seed 7 | 465 | 61,478 | 589 |
| `--seed 121 --runs 2 --duration 5m --think-time 10ms --faults CLOCK_RATE,CLOCK_STEP,SUSPEND,PARTITION_FROM_GROUP` | 411 | 163,918 | 803 |
| `--seed 123 --runs 4 --duration 5m --think-time 10ms` | 931 | 285,874 | 1,346 |
| `--seed 127 --runs 3 --duration 5m --cold-resources 900` | 662 | 156,250 | 11,137 |
| `--seed 131 --runs 2 --duration 11m --faults FAILPOINT_HALT` | 1,052 | 152,996 | 1,533 |
| `--seed 133 --runs 2 --duration 9m --think-time 20ms --cold-resources 900 --faults FAILPOINT_HALT` | 808 | 164,113 | 9,285 |
| `--seed 135 --runs 3 --duration 5m --think-time 20ms --cold-resources 900 --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND` | 633 | 169,553 | 5,533 |
| `--seed 138 --runs 3 --duration 5m --think-time 10ms --cold-resources 900` | 648 | 254,769 | 6,605 |
| Total | 5,610 | 1,408,951 | 36,831 |

With power loss:

| Hosts | Checkpoints | Power losses: all hosts, one host | Partitions | Acknowledged writes | Completed moves | Violations |
|---|---|---|---|---|---|---|
| 3 of 8 cores, each with a member of every group | Every 2 s | 9, 2 | 4 | 89,923 | 9,278 | 0 |
| The same, for 8 minutes | Default | 11, 2 | 3 | 61,293 | 2,420 | 0 |
| 12 of 2 or 3 cores, each with one member | Default | 9, 7 | 4 | 125,463 | 7,117 | 0 |

After each run, the hosts held identical refs and volume data, and every replica of a repository passed `git fsck`.
In 25 of the 29 power losses of all hosts, `strace` shows a shared `syncfs` within a second of the loss.
As a control, `strace` made `syncfs` return without effect: after one power loss, all nine storage nodes
reported unreadable replicas, and the run reported 98 violations.

## The check at b2e95a5

The changes since `03ed75a` included the write gate, writes that share the commit of `Activate`, the gateway's queues and the pacing
of drains. A model that had written none of them read the server changes from `fc1a8b5` on and found no safety defect. It found
three gaps in the tests:

| Gap | Change |
|---|---|
| With one write in flight per volume, no fault met the gateway's batching | One write in ten is now 2 to 8 concurrent writes. Their ranges are disjoint, so the checker needed no change |
| Pacing can keep a drain on a saturated host below its concurrency | Half of the seeds turn it off. The guess was not confirmed: with 900 cold resources, the two paced seeds completed 2,119 and 1,584 moves, and the four others 1,980 to 2,756 |
| After the retention moved to two clocks, the dry-run test no longer reached `SetClosed` | A new case in `SweepProcedureTest` |

Five runs of 2 to 3 minutes on intermediate commits (seeds 201, 203, 205, 206 and 208; 653 faults) had no violation.

The random run now reaches fewer failpoints, 140 instead of 149. It had fewer than half as many faults, and the write gate made
`Pause` a fallback: no run halted a coordinator at `AppendRemainder` or a gateway at its own `Activate`.
`StatelessNodeCrashTest` crashes at both.

`9102a9b` then changed the threads of a checkpoint, the idle timeout of bounded thread pools and two pacing defaults. The check was repeated on it at a smaller size:
three random runs and one with power loss.

The 14 random runs, each alone on a virtual machine with 8 cores, had no violation, no unexpected exit and no DIVERGED move.
Every logged error came from a failpoint. Simulator seeds 1 to 100,000 passed at `b2e95a5`.

| Commit | Options | Faults | Acknowledged writes | Completed moves |
|---|---|---|---|---|
| `9102a9b` | `--seed 331 --duration 5m --think-time 10ms --cold-resources 900` | 213 | 91,190 | 2,872 |
| `9102a9b` | `--seed 333 --duration 5m --think-time 20ms --cold-resources 300 --faults FAILPOINT_HALT` | 234 | 31,753 | 1,038 |
| `9102a9b` | `--seed 334 --duration 5m --think-time 20ms --cold-resources 300 --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND` | 223 | 65,437 | 1,467 |
| `b2e95a5` | `--seed 301 --duration 5m` | 235 | 36,151 | 327 |
| `b2e95a5` | `--seed 302 --runs 2 --duration 5m --think-time 10ms` | 450 | 112,967 | 552 |
| `b2e95a5` | `--seed 304 --runs 2 --duration 8m --think-time 20ms --cold-resources 300 --faults FAILPOINT_HALT` | 683 | 216,739 | 5,132 |
| `b2e95a5` | `--seed 307 --runs 3 --duration 270s --think-time 10ms --cold-resources 900` | 624 | 215,216 | 6,927 |
| `b2e95a5` | `--seed 311 --runs 3 --duration 270s --think-time 20ms --cold-resources 900 --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND` | 559 | 151,192 | 6,170 |
| Total | | 3,221 | 920,645 | 24,485 |

With power loss, on three storage hosts that afterwards held identical refs and volume data:

| Commit | Cores per storage host | Settings | Duration; think time; cold resources | Power losses: all three hosts, one host | Partitions | Acknowledged writes | Completed moves | Violations |
|---|---|---|---|---|---|---|---|---|
| `9102a9b` | 4 | Checkpoints every 2 s, early log truncation, no pacing | 270 s; 20 ms; 600 | 5, 3 | 4 | 70,797 | 2,323 | 0 |
| `b2e95a5` | 8 | The same | 5 min; 20 ms; 1,200 | 3, 5 | 4 | 196,435 | 9,706 | 0 |
| `b2e95a5` | 8 | Default log and pacing | 6 min; 10 ms; 1,200 | 7, 3 | 5 | 250,177 | 10,099 | 0 |

## The check at 41f4429

A limit on machine time made this check about a quarter of the size of the previous one, so it reached 114 failpoints instead of 140.
No run failed or was repeated, and simulator seeds 1 to 100,000 passed. Each random run had a virtual machine with 8 cores.

| Options | Faults | Acknowledged writes | Completed moves |
|---|---|---|---|
| `--seed 501 --duration 5m --think-time 10ms --cold-resources 900` | 193 | 62,979 | 4,026 |
| `--seed 502 --duration 5m --think-time 10ms --cold-resources 900` | 213 | 75,059 | 3,138 |
| `--seed 503 --duration 5m --think-time 20ms --cold-resources 300 --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND` | 221 | 52,402 | 1,202 |
| `--seed 504 --duration 5m --think-time 20ms --cold-resources 300 --faults FAILPOINT_HALT` | 211 | 37,230 | 919 |
| Seed 505 on four machines, default log and pacing | 7 power losses, 3 partitions | 104,306 | 3,808 |
| Seed 506 on four machines, early log truncation, no pacing | 8 power losses, 3 partitions | 72,619 | 3,216 |

A model that had written none of them read the changes to the servers and the fault tests since `f8c60ba`. It found no safety
defect and no changed test limit.

| Change | Why it is safe |
|---|---|
| A snapshot merges small packs in memory | The inputs' checksums are verified first, so damaged bytes get no valid checksum. The merged pack has a new id, so the receiver never treats it as already verified |
| A member ignores the pre-vote response of a peer that it prefers | It only drops a message, and each new pre-vote clears the preference |
| The thread that expires a pause starts early and sleeps | `Resume` still names the pause's number, so it cannot end a later pause |
| A failed long-lived thread halts the node | A halt is a crash. The runs had none without a failpoint |

The random run injects neither corruption nor a thread limit, and uses no TLS, and no pause expired in these runs. Only scripted
tests cover the merge of a damaged pack, a failed thread start, the gateway's TLS warm-up and the new timing of the expiry.

## Histories at the peak rate

The random run saturates 8 cores at about 250 writes/s, so no history had been checked with the batches and queues of 4,000 pushes/s.
A model that had written none of the code ran `fault-run --url` beside `bench shard drain` and a loop of SIGKILL and SIGSTOP, at `41f4429`.
[fault-runs.md](fault-runs.md#faults-at-the-peak-rate) has the method. Two trials at 100 pushes/s tested the scripts.
Two runs at the peak rate followed, with 30 faults, no violation and no lost write. Neither was repeated.

| Seed | Pushes: offered; failed; over 2 s | Longest push | Writes read back | Writes in the history |
|---|---|---|---|---|
| 507 | 922,481; 25,075; 60,238 | 22.5 s | 967,077 | 33,086 |
| 508 | 923,007; 0; 26,152 | 13.9 s | 986,031 | 35,096 |

- **Availability suffered.** Seed 507 stopped three successive leaders of ns-3, shortly after a restarted member had repaired about 200 replicas.
  The committed rate fell to 1,900 pushes/s, and 2.7% of the run's pushes were never sent. It was above 4,000 again within 8 s of the third stop.
  The cause was not profiled; the host averaged 26 busy cores of 32.
- **The drains reached the loaded resources.** By `move list`, 2,810 and 2,981 of the generator's 3,040 resources switched during the faults,
  out of all four namespaces.
- **Replicas on disk.** `fault-run --url` does not read them, so a script compared the refs of each repository's three replicas and ran
  `git fsck --full --strict` on each. All 3,100 and 3,102 repositories passed, after a restart and a flush. Volume replicas were not compared.
  In a trial, the script first reported differences because it had not flushed: after `cluster down`, recent writes may be only in the log.
  After a restart and a `show` request for each repository, the same cluster had none.

## Pauses under random faults

In the 838 faults at `41f4429`, no pause expired and no node halted inside one, because the write gate makes `Pause` a rare fallback.

| Option | Verdict |
|---|---|
| Block every move at a coordinator's failpoint | Would stop the drains that the other faults need. Not built |
| Block the steps of additional resources, each with its own operator | Chosen: 54 pauses and 28 roll-forwards in 3 minutes with 6 resources |
| `--set move.maxPause=3s` | An option. We expected most stalled pauses to expire, but a new leader ends a pause at once: none of the 13 in seed 601 reached its timer. With 3 s and 16 resources, seed 604 had 14 expiries with a waiting write |
| Keep a gateway's `Activate` failing, so that the source must send it | Only for seconds at a time: any gateway failpoint turns off the asynchronous request path, which would then go untested |

Four trials (seeds 601 to 604; 491 faults, 247 pauses) had two reports:

- **`BOUNDED_PAUSE`, seed 601: a mistake in the new check.** A pause lasted 25.7 s, during which its namespace lost a disk, restarted every member and
  transferred state. The leader proposed `Resume` as soon as it answered again. The check had assumed that a group recovers within 5 s of a fault.
  It now uses the time from which the namespace answered every read, with the same limit. A model that had not written the change reviewed it.
- **`NO_UNEXPECTED_EXIT`, seed 603: a halt without its cause.** An injected exception failed parallel flushes, and the halt of one thread cut off the
  stack trace of another. `Fatal.halt` now holds a lock. The check is unchanged.

## The check at 63dabf0

Four runs, two at a time at idle CPU priority on a shared host with the data in memory, had no violation and halted a node at 139 failpoints.
Simulator seeds 1 to 100,000 passed; a first attempt beside the runs, with a 1 GiB heap, was stopped after 18 minutes without a result.

| Seed | Minutes | `--faults`; `move.maxPause` | Faults | Acknowledged writes | Completed moves | Pauses; expiries with a waiting write; roll-forwards |
|---|---|---|---|---|---|---|
| 701 | 4 | All; 20 s | 168 | 20,536 | 779 | 56; 3; 19 |
| 702 | 12 | `FAILPOINT_HALT`; 3 s | 443 | 58,041 | 1,177 | 394; 63; 107 |
| 703 | 4 | `LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND`; 3 s | 167 | 12,047 | 365 | 57; 4; 31 |
| 704 | 6 | `CLOCK_STEP,RESET_CONNECTIONS,FAILPOINT_THROW`; 20 s | 297 | 173,895 | 971 | 406; 25; 197 |

`DiskFailureTest` then found what the random run cannot, since it fills no disk: with every member full, a read waited for a write that
the leader could not apply. `20600e1` refuses that read.

## Two starved runs at 20600e1

**Seeds 801 and 803 failed**, after 44 and 80 faults. Each reported `RECOVERY` for all four groups, and nothing in its history.
They ran at idle CPU priority when the test suite and a benchmark took every core; the load average reached 870. The acknowledged writes of seed 803
fell from about 100/s to under 2/s within ten seconds and stayed there for five minutes, while leaders kept losing their terms.
We followed one of its groups in the logs: it completed its recovery unaided when the load fell. We therefore attribute both failures to starvation.
Neither reached its final checks. Seed 804, which followed, had 146 faults and no violation, and simulator seeds 1 to 100,000 passed.

To test that diagnosis, both seeds ran once more with the same build and options at normal priority, and had no violation in 258 and 148 faults.
A seed does not replay exactly, so this supports the diagnosis without proving it.

## The check at 20600e1

[fault-runs.md](fault-runs.md) has the figures.

A halt armed eight failpoints at once, so a frequent one preempted the rare ones: 306 halts of seed 702 reached 138 failpoints, and none at a gateway's `Activate`.
Failpoints without a halt so far are now armed up to 3 s before the others. With that change, which seeds 805 and 806 had, 262 halts of seed 805
reached 150. These are single runs with different options.

At the peak rate, 6.8% of the pushes failed, against 2.7% and none at `41f4429`. This run had 24 cores instead of 32 and other faults, so it neither
shows nor excludes a regression.

## More operations and faults

| Addition | Problem for the checker | Choice |
|---|---|---|
| Ref deletion | "Absent" is not a unique value | A ref is either created and deleted once, or changes only in atomic pushes with a ref whose values are unique |
| Overlapping writes | The client does not know their order | They share a rank, and the orders that reads show must have no cycle |
| Corruption | A copy that is sealed before its repair is rightly DIVERGED | The operator discards it only if every difference is in a corrupted replica |

Seed 901 had 41 false reports: the client fetched the zero id of a deleted ref. It now fetches the ref's last commit.

Seed 902 replaced a directory member and then erased the directory, which never started again: `peers` still named the original
members. The runbook lacked the step that updates `peers`, and the fault now performs it. The servers are unchanged, and their
message, "waits for its peers []", does not name the cause.

## Defects

**A repair moved replicas backwards.** The sequence is inferred from the logs and the disks. A destination was verified
at version 3418. The source restarted, so a second bulk copy began, and two destination members had a fault from their
own restart. Their repairs read the record's version, 3418, and waited for the lock that the bulk copy held. The bulk copy
reported 3451. The repairs then restored both replicas from the third member, at 3418. `Verify`, `Append`, `Seal` and
`Activate` consult only records, so the copy became ACTIVE with every replica 78 writes behind its source. Reads failed
with `EIO`, and the sweep kept the source, which had the only copy of those writes. A restore now rechecks its need and its
minimum version under the lock, and a repair can use the retained source.

**State transfer deadlocked with an election.** One member lagged, a second lost its recent writes, and the third restarted
with its log truncated past both. It was elected, but could commit nothing until a follower had its state, and it served
no state until it had committed. The runner had first excluded this combination on the wrong guess that it needs an
operator; the manual promised otherwise. Members now serve catch-up before they are ready.

**SIGTERM ended in a halt** if a gateway still held a request after 5 s. It now aborts the request and exits normally.

**The API client waited 24 hours** for a response. That showed when a gateway's host lost power, which closes no
connection. Ordinary requests now time out after 90 s.

## Mistakes in the check itself

- The cleanup checker reported a move of a name that another client had deleted as a lost resource. It now exempts that
  one request; every read and write of such a name is still checked.
- The first power-loss run also cut the gateways' power. Clients hung on half-open connections, so the load thinned out
  and the final checks never ran. The run was discarded, and the gateways now stay up.
- Without the log's fsync and with default settings, the nodes refused to restart because their checkpoints were ahead of
  their logs. That does not exercise the history checker. With checkpoints an hour apart they restarted, and it reported
  refs that had lost up to 15 pushes.
- The disk check reported missing replicas of two resources that were created last and never written. Their files are
  created on first use, so it now flushes every resource before it compares.

## An unexplained start that never listened

At `d0eab63`, `--seed 1 --duration 5m` reported `RECOVERY` after 197 faults. A restarted storage node logged nothing
and did not listen for five minutes. The access time of its checkpoint indicates that it never read that file. The fault
in progress was not recorded, and the process was gone before its stack could be read. One guess is a JVM that hung at
start-up under libfaketime: `CLOCK_RATE` restarts a node, and the run recorded none. The host was also overloaded, and the
run had idle CPU priority. It reported no other violation and was not repeated.
Seeds 3 to 5 ran beside it, with 776 faults and no violation.

Another run had the same symptom, and there the cause was reproduced:
[the clock rate fault stopped every timer](independent-review.md#a-clock-fault-that-stopped-every-timer). That node also hung before
it read its checkpoint, so this run probably had the same cause.
The node was the only one of its group that `CLOCK_RATE` targets. With the corrected fault, seeds 1 and 7 pass, and the runs at
`03ed75a` completed 91 `CLOCK_RATE` faults.

## An fsck that overlapped a merge

At `03ed75a`, seed 140 reported `EQUAL_REPLICAS`: on one replica, `git fsck` could not open three packs. The final check pushes to a
repository and then runs fsck on its live replicas. The kept data directory held a single merged pack, written 0.5 s after the
check's clone, and none of the three. It passed `git fsck --full --strict` with the same refs as its peers. A background merge had
deleted packs that fsck had already listed.

Repeating every failed fsck would hide damage that a repair then removes. The check repeats it only if a pack file that existed
before the fsck is gone after it, and still requires one whole fsck to pass.
With that check, seed 140 and four runs of 150 s (seeds 146 to 149) had 686 faults and no violation.
