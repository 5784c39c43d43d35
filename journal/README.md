# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. [bugs/](bugs) has one file for each bug.

## The move protocol

- [The commit point of a move](commit-point.md)
- [The cutover as a held write sees it](cutover.md)
- [A cutover in two commits](cutover-in-two-commits.md)
- [The digest of a copy](digest.md)
- [What `Seal` and `Reclaim` rest on](restage.md)
- [Conditional deletion](conditional-deletion.md)
- [Erasing deleted data from the log](erasure.md)
- [The last check before an unlink](unlink-recheck.md)
- [Resolving a diverged old copy](divergence-resolution.md)
- [Holding and replaying requests in the gateway](gateway-hold-and-replay.md)
- [The deterministic simulator](simulator.md)

## Drains

- [The hard cases of a drain](drain-cases.md)
- [The drain of 0.4.0 beside 0.3.0](drain-last-runs.md)
- [What holds the drain of an ageing source](ageing-source.md)
- [0.4.0 against 0.3.0 on one host](drain-alternating-runs.md)
- [Where the time of a drain goes](drain-time.md)
- [Reclaim as a stream, adaptive windows, and busy resources first](drain-coordination.md)
- [Small moves in lockstep](move-batches.md)
- [What held the small moves of a full-size drain](small-move-rate.md)
- [The slow start of a drain, and the cost of a tiny copy](small-move-start.md)
- [What limits a drain of small repositories](drain-speed.md)
- [Batching a drain, and sharing the disk with clients](drain-batching.md)
- [A drain's concurrency follows the duration of its moves](drain-window.md)
- [What limits a drain at peak, and pacing it by client latency](drain-pacing.md)
- [One status for the end of a drain](drain-status.md)
- [Many drains as one plan](drain-plans.md)
- [Placement rules](placement-rules.md)
- [Bulk transfer](bulk-transfer.md)
- [Bulk streams](bulk-streams.md)
- [Slow members in a bulk copy](stragglers.md)
- [The moves and members that end a drain](critical-moves.md)
- [The start, the order and the tail of a drain](drain-tails.md)
- [Doing each check once](single-checks.md)
- [The sweep's cost for each small copy](sweep-cost.md)
- [What serialized the deletion of old copies](reclaim-pipeline.md)
- [Reading a new replica back](read-back.md)

## Scheduling and memory

- [A scheduler that knows the disk](disk-scheduler.md)
- [Clients' latency during a drain](client-latency.md)
- [The background scheduler's controller](background-scheduler.md)
- [Continuous reclaim, and the limiters that the scheduler replaced](background-users.md)
- [The scheduler's queue for processors](processor-queue.md)
- [One memory budget](memory-budget.md)
- [Bounds on platform threads](thread-bounds.md)
- [Recovery from an outage, and leader failure](overload.md)
- [The cost of an idle cluster](idle-cost.md)
- [Heap and compiler flags of the nodes](jvm-flags.md)
- [Compiling the code of moves before the first drain](eager-compilation.md)
- [A neighbour's latency beside many refs](neighbour-latency.md)

## Replication and recovery

- [The Raft library](raft-library.md)
- [The log store](log-store.md)
- [The commit path](commit-path.md)
- [The cost of a push at a namespace's usual rate](push-cost.md)
- [The replica count](replica-count.md)
- [Balancing leaders](leader-balancing.md)
- [Replacing dead members from spares](spares.md)
- [Replacing a silent leader](fast-failover.md)
- [The recovery barrier](recovery-barrier.md)
- [The history number](history-number.md)
- [Reconciliation after a recovery that loses entries](reconciliation.md)
- [On-disk layout, and one restore for moves, catch-up and repair](restore-and-catch-up.md)
- [A state machine for replicas, and faults that every member shares](replica-repair.md)
- [Erased groups, and declaring a namespace lost](lost-groups.md)
- [Full disks, unreadable sectors and lost majorities](disk-failures.md)
- [Which versions a node cooperates with](supported-versions.md)

## Directory and gateway

- [The log of slow requests](slow-requests.md)
- [The directory's state and the gateway's cache](directory-store.md)
- [Rebuilding the directory](directory-backup.md)
- [The request path](request-path.md)
- [Multiplexed calls and a nonblocking gateway](multiplexing.md)
- [TLS on blocking sockets](tls.md)
- [Revoking the tokens that a token issued](token-revocation.md)
- [The feed of changes](change-feed.md)

## Repositories

- [Repository layout and push path](repository-layout.md)
- [Refs in memory](ref-table.md)
- [Repacking and pruning](garbage-collection.md)
- [Git LFS](lfs.md)
- [Git over SSH](ssh.md)
- [The reflog](reflog.md); [the policy and the pre-receive webhook](push-policy.md)
- [Clone storms](clone-storms.md), [selecting the objects of a fetch](reachability-index.md), [computing equal responses once](response-cache.md), [reads on followers](follower-reads.md)
- [Resuming a read on the next leader](resumed-reads.md)
- [Checking the bytes that a fetch serves](served-bytes.md)
- [Stock git's maintenance on a live replica](stock-git-on-replicas.md)
- [Importing repositories that receive pushes](live-import.md)
- [Export and rename](export.md)
- [Deep histories and fast writers](real-data.md)

## Volumes

- [The layout of a volume](volume-layout.md)
- [The speed of volumes](volume-speed.md)
- [Copies, snapshots and growth](resource-copies.md)
- [Volumes beside qemu-nbd and the same hops in C](volume-peers.md)
- [Write-back of volume writes](volume-write-back.md)
- [Several commits of one volume in flight](volume-pipelining.md)
- [One ledger for disk space](disk-ledger.md)
- [Reads of a volume at one version](volume-read-atomicity.md)
- [A missed write over a modified chunk](volume-overwrite-check.md)
- [Paused NBD clients](nbd-paused-clients.md)

## Measurements

- [Baseline](baseline.md)
- [The figures of versions 0.2.0 and 0.3.0](earlier-figures.md)
- [A benchmark that measures bytes](fleet-benchmark.md)
- [Machines that fail during the reference drain](fleet-faults.md)
- [Tuning the drain peers](peer-tuning.md)
- [Runs on one host at `20600e1`](one-host-runs.md)
- [Runs with large and busy resources before 0.1.0](large-resource-runs.md)
- [What appeared only on many machines](scale.md)
- [Runs on many machines](scale-runs.md)
- [Growth under repeated drains](soak.md)
- [Times of operator commands](operation-times.md)
- [Building and starting the command line](launcher.md)

## Tests and reviews

- [Random faults on real processes](fault-testing.md)
- [Fault runs](fault-runs.md)
- [Finding a missing fsync](power-loss.md)
- [Intermittent test failures](intermittent-tests.md)
- [The cost of the test suite](test-suite-cost.md)
- [Review against specifications, libraries and the intended design](independent-review.md)
- [Review of the storage node's recovery paths](storage-review.md)
- [Independent review of the changes to deletion in 0.4.0](deletion-review.md)
- [An independent check of the promises of 0.4.0](promise-check.md)
- [Two suspected losses in a repository's store](suspected-repository-losses.md)
- [Following the manual](manual-walk-through.md)
