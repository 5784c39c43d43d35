# Fault runs

[The manual](../docs/guarantees.md#the-random-run) has the method.

## All kinds of fault, after 0.1.0

The run of 0.1.0, [below](#the-random-run), lacked force pushes, deletions, multi-ref pushes, overlapping writes, reads across chunk groups,
corruption, node replacement, relay failures, directory rebuilds, imports, the feed and TLS.
[Another entry](fault-testing.md#more-operations-and-faults) has the checkers of most.

| Addition | Problem | Choice |
|---|---|---|
| Live import | An import may skip a source's push, and reads the source's refs one at a time | A push that the source accepts is UNKNOWN at the destination, and one that it refuses is REFUSED. After `--finalize` succeeds, one more push is tried, and each ref's last accepted push becomes OK. The existing checker then needs no new rule |
| Feed | A busy repository is on every page, which would hide an omission | Each push must be named between its start and the first complete page that began after it. The cold resources make that sensitive |
| Rare kinds | With fixed weights, seeds 1001 and 1002 drew no directory rebuild | A third of the rounds draw from the kinds that the run still lacks |

Measured with 4 minutes of faults each, on a virtual machine with 32 cores whose load average was 35 to 230, from seed 1011 on confined to 8 of them.
That load cut the rate of writes, so these runs say nothing about the peak rate. A rebuild forgets the moves that have ended, so their counts are lower bounds.

| Commit | Seed; options | Faults; kinds of 24 | Acknowledged writes | Completed moves | Finalized imports | Violations |
|---|---|---|---|---|---|---|
| `0eccd09` | 1001; 50 cold | 182; 23 | 37,375 | 473 | | 0 |
| `0eccd09` | 1002; 50 cold | 165; 22 | 49,882 | 560 | | 0 |
| `13c69c5` | 1011; 50 cold | 177; 24 | 35,412 | 119 | 6 | 0 |
| `13c69c5` | 1012; 50 cold, TLS | 110; 24 | 10,241 | 174 | 2 | 0 |
| `13c69c5` | 1013; 600 cold | 126; 24 | 23,693 | 212 | 3 | **1** |
| A merge of branches close to `c47c231f` | 1021; 100 cold | 133; 24 | 27,159 | | 5 | **2** |
| The same | 1022; 100 cold | 144; 24 | 26,963 | 467 | 5 | 0 |
| `f121a94d` | 1031; 50 cold | 138; 24 | 19,712 | 271 | 5 | 0 |
| `f121a94d` | 1032; 50 cold, TLS | 117; 24 | 11,547 | 155 | 3 | 0 |
| `f121a94d` | 1033; 600 cold | 120; 24 | 25,871 | 1,032 | 3 | 0 |

Seeds 1011 to 1013 and 1031 to 1033 were runs of `bin/check-guarantees`, whose 20,000 and 10,000 simulator seeds passed. Its last step, the upgrade,
has no result: a formatting error stopped it in the first run, and the second was ended there, after 24 minutes. The feed was checked from seed 1021 on.

No client saw a lost write or a wrong value. Each violation was a defect of the servers, and has a test that fails without its fix. No checker was changed.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1013 | A coordinator halted | Its drain's thread required the drain's record, which a rebuild had forgotten | `c5ac72c9` |
| 1021 | A restarted member stayed CATCHING_UP for the remaining 4 minutes | A move's destination had opened a snapshot session on it. The session held the replica that the state transfer had to replace, and sessions expired only on a ready member | `87035e11` |
| 1021 | An undamaged replica was reported UNREADABLE, and then repaired | The log and its payloads were truncated during a slow restore, and a pending change still named one. In a sealed copy, that report would have counted as divergence | `9ae8f023` |

Both causes of seed 1021 are inferred from the logs; the tests construct those states. We first suspected the pipelining of the log, which was new in that merge, and neither involves it.

| Other check | Commit | Faults | Acknowledged writes | Completed moves | Replicas compared | Violations |
|---|---|---|---|---|---|---|
| `check-machines`, seed 1003, 120 s, in four network namespaces | Just before `13c69c5` | 3 SIGKILLs of all servers, 2 partitions. No power loss | 8,267 | 252 | 363 | 0 |
| `check-power-loss`, ext4 without `syncfs`, seed 1025, 100 s | The merge above | 2 power losses of all members, 2 of one member of each group | 5,766 | 190 | 201 | 0 |

### The upgrade, and more clients

Each was measured once, on 8 cores of the same machine.

| Check | Commit | Result |
|---|---|---|
| The upgrade step from 006c4ee, in both orders of the roles | `6aa7ae2e` | Passed in 527 s with its build, of which the upgrades took 335 s |
| 10,000 simulator seeds | `b12e3c03` | Passed in 107 s |
| Seed 1041; 50 cold | `b12e3c03` | 181 faults of all 24 kinds, 57,451 acknowledged writes, 356 completed moves, 12 finalized imports, no violation |
| Seed 1042; 50 cold, TLS | `b12e3c03` | 149 faults of all 24 kinds, 16,230 acknowledged writes, 141 completed moves, 6 finalized imports, no violation |
| Seed 1043; 600 cold | `b12e3c03` | 146 faults of all 24 kinds, 47,049 acknowledged writes, 579 completed moves, 5 finalized imports, no violation |
| Seed 1054, 2 minutes; 600 cold with 300 clients | `b12e3c03` | 65 faults of 22 kinds, 78,081 acknowledged writes, 621 completed moves, no violation. Ref writes per second: mean 328, highest 962 |
| `check-machines`, seed 1052, 90 s, 1,200 cold with 240 clients, in four network namespaces, without the optimizing compiler | `b12e3c03` | One SIGKILL of a server and one of all three. 32,990 acknowledged writes, 1,175 completed moves, 3,660 replicas, no violation. Ref writes per second: mean 256, highest 649 |

Seed 1041 wrote its report and then never exited. The runner called `Process.onExit` for an importer that had exited long before, and that method waits by pid.
We infer that a node had received the same pid. The runner now waits only for a live process, and each step has a timeout.

`--cold-resources-per-client` adds clients, so that every write of a saturating load is in the checked history. With all nodes and the clients on 8 cores,
that load stayed far below the peak rate. The feed's reader, whose pages have at most 200 items, never reached the end under it, so seeds 1052 and 1054 did not check the feed.

The random run does not rename or export repositories, declare a namespace lost, fill a disk or mix versions. Scripted tests cover those.
The remaining sections describe runs before 0.1.0.

## The random run

| Part | What it does |
|---|---|
| Cluster | 16 processes: three namespaces, the directory, two gateways and two coordinators, with a TCP proxy on every link. Odd seeds truncate the logs within seconds, which forces state transfers. `--set` overrides a setting |
| Clients | Small, 4.5 MiB and conflicting pushes, ref reads and fetches on 8 repositories. Writes and trims (up to 8 in flight), reads and attaches on 4 volumes. 6 more names are deleted, restored and re-created. `--cold-resources` adds rarely used ones, a tenth of them volumes, so that a drain has hundreds of moves |
| Operators | Moves, holds, cancels, reverts, drains, and continuous sweeps at retention 0 |
| Stalled cutovers | 6 more busy resources (`--cutover-resources`), each with its own operator. Their `Seal` is delayed, which forces a `Pause`. In a third of those pauses, every coordinator is blocked until the source resumes; after half of the seals, until a gateway or the source has activated the destination. The blocked steps are then sent late. One repository has 48 refs and frequent pushes of 1.1 MiB |
| Process faults | SIGKILL of a node or a whole group, SIGTERM, SIGSTOP; a halt, a delay or an exception at a failpoint |
| Network faults | Full, partial and one-way partitions whose held bytes arrive late or never; slow links; connection resets |
| Clock faults | Wall-clock steps of up to 6 days in either direction; all clocks at 0.3 or 3 times real speed |
| Disk faults | A torn log tail; a wiped or rolled-back disk, also while a second member lags and the third restarts |
| Final checks | Every resource accepts a write. Stock git clones each repository. Every replica of a permanent resource passes `git fsck` with the served refs, or has the served bytes. The disks hold no other copy |

Each of the six groups draws its faults independently, so they overlap each other and the stalled cutovers. Most last up to 6 s, and one in 25 lasts
25 s. Every write has a unique value, so the history is checked for linearizability per ref and per block
without a search. `HistoryCheckerTest` and `StateCheckerTest` show the checkers failing on bad input.

Measured at `20600e1` on a shared virtual machine with 32 cores, up to three runs at a time, with the data in memory.
These five runs had no violation and no DIVERGED move, and every error that a node logged came from a failpoint.

| Options | Faults | Acknowledged writes | Completed moves | Pauses; expiries with a waiting write | Activations without a coordinator |
|---|---|---|---|---|---|
| `--seed 801 --duration 6m --think-time 10ms --cold-resources 600` | 258 | 59,395 | 2,831 | 106; 2 | 55 |
| `--seed 803 --duration 3m --think-time 20ms --cold-resources 100 --cutover-resources 12 --faults LOSE_DISK_WHILE_PEER_LAGS,WIPE_DISK,SUSPEND --set move.maxPause=3s` | 148 | 33,637 | 503 | 76; 9 | 38 |
| `--seed 804 --duration 3m --think-time 50ms --cutover-resources 16 --faults CLOCK_STEP,RESET_CONNECTIONS,FAILPOINT_THROW` | 146 | 64,386 | 574 | 174; 13 | 92 |
| `--seed 805 --duration 8m --think-time 30ms --cold-resources 100 --cutover-resources 12 --faults FAILPOINT_HALT --set move.pauseBudget=20ms --set move.maxPause=3s` | 371 | 83,479 | 1,290 | 349; 66 | 139 |
| `--seed 806 --duration 5m --think-time 50ms` | 231 | 56,576 | 443 | 83; 5 | 40 |
| Total | 1,154 | 297,473 | 5,641 | 788; 95 | 364 |

**The first runs of seeds 801 and 803 failed** with `RECOVERY` timeouts, while other work [left them almost no CPU time](fault-testing.md#two-starved-runs-at-20600e1).
Their histories had no violation. The table shows their one repetition, at normal priority.

The runs halted a node at 151 of the 154 failpoints in `FailpointCatalog`: all but the fetch of a payload and the two at the directory's `StartDrain`.
The busiest run averaged about 360 acknowledged writes/s; another run covers [4,000 pushes/s](#faults-at-the-peak-rate).

The run injects no corruption, full disk or node replacement, and uses no TLS. It neither deletes nor force-pushes refs, and updates
one ref per push. Concurrent writes to a volume never overlap. Its nodes run without the optimizing compiler.
[Another entry](fault-testing.md) has earlier runs and the defects that they found.

## Faults at the peak rate

A load generator offers 4,000 pushes/s and 4,400 reads/s to 3,000 repositories. It checks each branch's advertised value before a push,
and reads every write back. The random run's clients and operators run beside it, and their drains and sweeps cover all resources.
**Only those clients' calls, about 4% of the writes, are checked for linearizability.**

```sh
jq '.traffic += {pushRate: 4000, warmupSeconds: 10, referenceSeconds: 180}' bench/workloads/soak.json >peak.json
export MOVER_CLUSTER=$PWD/cluster
mover cluster up --namespaces 4 --gateways 2 --set sweep.oldCopyRetention=0s --set sweep.deletedRetention=0s
mover bench shard import --workload peak.json --concurrency 16
MOVER_JAVA_OPTIONS="-Xms4g -Xmn1g -Xmx16g -XX:+UseTransparentHugePages" \
  mover bench shard drain --workload peak.json --concurrency 32 --json &
bin/fault-run --url $GATEWAY_URLS --token-file cluster/admin.token --seed 807 --duration 160s --think-time 20ms --cold-resources 100
bench/scale/drain-and-sweep.sh ns-1        # ends the load and starts the read-back
```

During `fault-run`, a seeded shell loop took the pid of a storage node, directory node or coordinator from `cluster status --json` every 10 s.
Half of its draws were among the leaders. It sent either SIGKILL, with `cluster start-node` 2 s later, or SIGSTOP, with SIGCONT 4 s later. It injected no gateway, network, clock or disk fault.

Measured at `20600e1` in one run, on 24 cores of a virtual machine with one disk, beside a soak test on the other 8. The load lasted 266 s after its warm-up.

| Measure | Result |
|---|---|
| Time with faults | 164 s |
| SIGKILL, SIGSTOP; faults on a leader | 5, 11; 12 |
| Pushes/s that the gateways committed in that time, for all clients | 3,598 |
| Drains started; sweeps completed in that time | 10; 48 |
| The generator's resources in that time: moves switched; old copies reclaimed | 2,633; 2,063 |
| Generated pushes: offered; failed; over 2 s | 1,062,383; **72,506; 180,612** |
| Generated reads: offered; failed | 1,170,037; **27,976** |
| Longest generated push, with its advertisement and retries | 32.3 s |
| Writes read back; lost or unread; wrong answers | 1,047,949; 0; 0 |
| History: calls; acknowledged writes; violations | 70,983; 29,386; 0 |

The generator never sent the failed operations, because 10,000 of their kind were outstanding. Another 2,723 attempts failed and were retried;
those that it sampled were `OVERLOADED`. No move diverged and no node logged an error. Afterwards, each of the 3,156 resources had three
replicas with identical refs or bytes, and every replica of a repository passed `git fsck`.

## Power loss

SIGKILL keeps the page cache, so it does not test fsync. For that, run the same clients and history checks
against a disposable cluster with `sweep.oldCopyRetention` and `sweep.deletedRetention` at 0, and cut its power:

```sh
bin/fault-run --url http://HOST:PORT,http://HOST:PORT --token-file admin.token \
  --duration 5m --think-time 10ms --cold-resources 600
```

Keep the gateways up, since a client cannot tell a gateway without power from a slow one.

### On separate machines

Measured at `20600e1` on four virtual machines with 4 cores each, with the JVM options of `mover node run` and without TLS.
Three each held a member of every group; the fourth ran the gateways and the clients. A partition isolated one of the three for 8 s.
A power loss ended a host's processes, which were restarted 2 s later, and dropped every buffered write that had not been flushed.
It kept direct writes, and any fsync saved all creates and renames, so only [the next check](#on-disks-with-a-volatile-cache) can find a missing fsync of the log or of a directory.

| Settings | Seed; duration; think time; cold resources | Power losses: all three hosts, one host | Partitions | Acknowledged writes | Completed moves | Longest push | Violations |
|---|---|---|---|---|---|---|---|
| Default log and pacing | 812; 190 s; 20 ms; 600 | 3, 2 | 3 | 44,718 | 1,786 | 19.9 s | 0 |
| Checkpoints every 2 s, early log truncation, no pacing, `move.pauseBudget=5ms` | 813; 190 s; 10 ms; 600 | 4, 2 | 2 | 44,598 | 1,976 | 12.8 s | 0 |

After each run, the hosts held identical refs and volume data, and every replica of a repository passed `git fsck`.
No node halted, logged an error or reported a damaged replica. At an earlier commit, the same method
[detected a `syncfs` without effect](fault-testing.md#the-check-at-03ed75a).

### On disks with a volatile cache

```sh
fault-tests/src/test/scripts/check-power-loss OUTPUT_DIRECTORY ext4 809 180   # as root
```

This runs the same clients and history checks on one host. Each of nine members has its own disk, which drops every write that no flush covers,
including direct writes and directory entries. It does not tear 4 KiB blocks or keep an arbitrary subset of the unflushed writes.

Measured at `20600e1` on a shared virtual machine with 32 cores, with ext4, for 180 s each:

| Seed | `syncfs` | Power losses: all members, one of each group | Acknowledged writes | Completed moves | Violations |
|---|---|---|---|---|---|
| 809 | Off | 6, 2 | 9,520 | 210 | 0 |
| 811 | On | 8, 0 | 6,849 | 219 | 0 |

No node logged an error or a damaged replica. The 408 final replicas matched their peers, and the repositories passed `git fsck`.
At earlier commits, XFS and Btrfs passed, and the method [detected a missing sync of the log and of directories](power-loss.md#sensitivity).

## Separate machines

`check-machines` on four virtual machines with 8 cores each, with TLS, for 4 minutes. In each run, each server lost power once, all three lost it together twice, and one was partitioned for 12 s.
A power loss dropped unsynced writes. No run had a violation or a failed replica check. The feed's reader never caught up, so the feed was not checked.

| Commit; seed | Clients of cold resources | Acknowledged ref writes per second: mean; highest | Completed moves | Replicas compared |
|---|---|---|---|---|
| `1173531d`; 2201 | 240 | 1,393; 2,753 | 2,300 | 3,672 |
| `b6cecfcc`; 2202 | 400 | 1,915; 3,424 | 3,540 | 4,899 |
| `daae771f`; 2203 | 400 | 1,549; 3,580 | 4,456 | 4,890 |

## Two violations at `daae771f`

Seed 2101 had passed at `b6cecfcc`, and failed at the next attempt. Its final read-back could not run. Both causes were inferred from the history and the logs, and each fix has a unit test.

| Violation | Cause | Fix |
|---|---|---|
| The directory reported a loss after a successful rebuild | An interrupted rebuild had replaced the erased directory's id in every namespace, so the next one did not record it. A lagging member then named it | `BeginRebuild` records the ids |
| The feed reported a push 0.2 s late | The repository was deleted and purged at once. Its namespace dropped it before the directory reported the purge | A namespace keeps its latest 4,096 purged copies in the index |

## The whole check at `8ebbd640`

`bin/check-guarantees` with seed 2101 passed in 27 minutes on 32 cores, half of that time beside `bin/test`. All 10,000 simulator seeds passed, and so did the rolling upgrade from `006c4ee`.
Each random run injected all 24 kinds of fault, checked the feed, and had no violation.

| Run | Faults | Acknowledged ref writes; block writes | Completed moves |
|---|---|---|---|
| Plain | 208 | 24,960; 26,704 | 164 |
| TLS | 176 | 11,783; 10,185 | 283 |
| Large drains | 176 | 105,138; 93,765 | 992 |

## A reused name on a lagging gateway

`FaultRunTest` failed once in about nine runs: a volume was purged and its name given to a new one, and for 0.5 s one gateway answered an attach with "not found". Its read-only attach
returned an export whose reads failed. That gateway's cache still held the former owner. Git's advertisement already asked the directory after such a refusal, but nothing else did.
The API's writes now do, also if the former owner was of another kind. A read-only attach and a drain of named resources, which could have moved a renamed repository, ask the directory first. A fetch whose advertisement came from another gateway gets 503 instead of 404.
A push is still refused for its refs, and succeeds when repeated.
`DrainRoutesTest` fails if the drain takes a name from the cache.

## A refused delete that took effect

With seed 2201, `81f03879` passed the simulator and two random runs, and failed the third. While the directory was erased, three deletes were answered with 409, but storage had applied the first,
and the sweep then purged the repository. The refusal came from the directory's record of the delete, which follows the write. A failure after the write is now a 503 that says that it has taken effect.

## The check at `9de69967` did not pass

Its steps ran concurrently and beside `bin/test`, at a load average of up to 217. All 10,000 simulator seeds and the rolling upgrade passed.

| Run | Faults | Acknowledged ref writes; block writes | Violations |
|---|---|---|---|
| Plain, seed 2201 | 105 | 4,190; 3,988 | **Two of RECOVERY** |
| TLS | 161 | 9,790; 8,098 | None |
| Large drains | 185 | 47,702; 37,460 | None |

In the first, REPLACE_NODE stopped one member, and a second later KILL hit the leader, before the membership had changed. The restarted leader waited for the stopped member, which is
[the recovery barrier's stated limit](recovery-barrier.md), and a directory rebuild then timed out, presumably for lack of that namespace. The run reported no wrong answer, but did not reach its final read-back.
This was first blamed on the injector, wrongly: it stops a node only after the API has answered 200 or 404. With an erased directory, the API
[answered 404 for a running voter](bugs/k23-erased-directory-denies-member.md). That fits the run, whose logs were not kept. The product is fixed, and the injector is unchanged.

## Seed 7411 failed on an error of the checker

At `0bf5721f`, a run of 3 minutes with 133 faults reported five violations, all about one volume. The run had corrupted a source replica, so the move was rightly DIVERGED, and had then wiped another source member.
The checker counted that member's missing replica as an unexplained difference, and never discarded the copy. On the restarted cluster, `move diff` showed only those two replicas, and `move resolve` completed.
The checker now ignores a missing replica on a node that the run has wiped. One on a replacement or a rolled-back disk still fails the run.

## Code that assumed that no object is dropped

Scripted runs at `0bf5721f` pruned under kills, erased disks, damage, moves, copies and LFS uploads. They lost no object, and no repair restored a pruned one. Two older parts still assume that a repository keeps every object. Both keep the data.

| Part | After a prune |
|---|---|
| `move resolve --save` sends only the objects outside the old copy's own packs | It fails with `missing necessary objects` if a changed ref needs pruned history. Sending that history too would undo the erasure |
| `repo export` takes a missing object as proof of a rollback | It warns of a recovery, and keeps the previous version. It cannot tell the two causes apart |
