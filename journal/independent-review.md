# Review against specifications, libraries and the intended design

The product has its own pack reader, upload-pack, NBD server and Raft store, and its tests were written
with that code. Three models that had written none of it reviewed it, one after the other.

| Review | Text | Read against |
|---|---|---|
| First | Git's `shallow.c`; NBD's rules for TLS and disconnects; the source of MicroRaft 0.9 | The code that uses them. Everything else was checked from the model's knowledge and by runs |
| Second | Git at `b8df996a24`, in full: `gitprotocol-http`, `-pack`, `-v2`, `-capabilities` and `-common`, `gitformat-pack`, `gitrepository-layout`, `git-check-ref-format`. In part: `repository-version`, `extensions.*`, and the C functions that parse commits, tags, tree entries, the `packed-refs` header, depth requests and haves | All of `git/`; the gateway's `smarthttp/` |
| Second | NBD at `d420410`, in full: `proto.md`, `uri.md` | All of `volume/nbd/`; the read and extent paths of `volume/store/`; `NbdEndpoint` |
| Second | JGit 7.8.0, the main methods in use of `SHA1`, `SHA1Java`, the object id classes, `ObjectIdOwnerMap`, `PackedObjectInfo`, the index writer, `SideBandOutputStream`, `RawParseUtils`, `NB` and `Constants`; the listing in `RefDirectory`, reftable name decoding, `FileRepository`'s constructor and `PackWriter`'s object selection | `git/`; the CLI's `importer/` |
| Second | RocksDB: handle ownership, defaults and library loading in the Java binding 11.8.1. From 11.14: the header comments on the WAL, flushes, checkpoints, iterators and closing; `FlushMemTableImpl`; the list of bugs fixed since 11.8 | `RocksDatabase`, `DirectoryStore`, `CheckpointTransfer` |
| Second | Jetty at `882721af0e4` (12.1.17-SNAPSHOT; no source archive of 12.1.15 was available): accepting and shutdown in the connectors, `GracefulHandler`, `NetworkConnectionLimit`, selection, completion and idle timeouts in `HttpConnection` and `HttpChannelState` (with their changes since 12.1.15), the stream adapters, TLS and SNI setup, configuration defaults | The gateway's `http/` and `smarthttp/`; `ApiService` |
| Third | The caveats in the docs; MicroRaft's pre-vote handlers and tasks; Jetty's TLS read callback and its handling of select and accept failures. Everything else was checked from the model's knowledge | At `c725e90`, the main classes of `git/`, `volume/`, `storage/`, `replication/`, `rpc/` and the gateway, and the directory's store |

The second review read the product at `fc1a8b5`, and later the B+ tree that replaced its ref table, but no other later change.
None read the HTTP RFCs or the manual pages of Linux's sync calls. The servers use neither JGit's `ObjectChecker`
nor RocksDB's ingestion.

## Faults that the texts revealed

| Fault | Evidence | Fix |
|---|---|---|
| **An import lost a branch's latest commits without a warning.** Git sorts refs as bytes; JGit trusts the `sorted` trait and merges loose and packed refs in UTF-16 order. Where the orders differ it lists a ref twice, and the packed value won. With reftables it also revived a deleted branch | Branches `（draft）` and `🐛fix`, git 2.56; `RepositoryImportTest` | The loose value wins. In reftables, each name that is not ASCII is looked up by itself |
| JGit falls back to the packed value if a ref's file is corrupt or unreadable, and the import said nothing | An empty ref file; `RepositoryImportTest` | A warning |
| From reftables, a name that is not UTF-8 was imported under another name, a linked work tree got the main work tree's HEAD, and every import warned about the placeholder file `refs/heads` | Runs with git 2.56. There is no test, because git 2.39 has no reftables | Warnings for the first two, none for the third |
| With a multi-pack bitmap JGit concatenates the covered packs, so shared objects appeared twice and the import was refused. The first trial passed, and the suspicion was dismissed until a second one failed | 12 of 12 further repositories failed, and none after the fix; `RepositoryImportTest` | Ignore the index, or copy single objects if the repository enables it explicitly |
| The import read a repository with an unknown extension, which format version 1 forbids | `RepositoryImportTest` | Refuse it |
| `deepen-since 0` counted as no depth request. Under protocol version 2, `git fetch --shallow-since=never` succeeded and left 1 of 12 commits; under version 0 it failed | `FetchTest` | -1 means absent |
| Protocol version 2 ignored capabilities that it had not advertised | `FetchTest` | Refuse them |
| An NBD option above 16 KiB closed the connection instead of getting `NBD_REP_ERR_UNSUP` | Reading; `NbdServerTest` | Discard up to 32 MiB and reply |
| `NbdClient` never sent `NBD_CMD_DISC` | Reading only | Send it when idle |
| Status 405 had no `Allow` header | curl | Send it |

The worst faults were in the importer, the one place that reads repositories through a library. None that loses
data was found in the servers.

### Wrong suspicions

| Suspicion | Finding |
|---|---|
| A user's `core.sha1Implementation` turns off collision detection | JGit does read it, but `JGitEnvironment` hides the user's configuration from nodes |
| `extensions.preciousObjects` is ignored under format version 0 | Git respects this extension under any version |
| Block status reports a damaged range as a hole, so an export writes zeros | The hashes behind it are verified against their sums |
| Closing the connector makes Jetty's acceptor spin until the server stops | `AbstractNetworkConnector` ends the thread: 30 to 60 ms of CPU in 3 s of a shutdown, three runs |
| `HttpThreadPool`, which runs a connection inline, overflows the stack under pipelining | 4,001 of 4,001 pipelined requests were answered |
| Closing a gzip body before its last HTTP chunk fails the request | It succeeds with that chunk 0.5 s late |
| After `Connection: close` Jetty does not chunk, so git takes an aborted clone for complete, or hangs | Jetty does not chunk, but with storage killed in mid-clone git fails under both protocol versions |
| A RocksDB flush with an empty memtable returns before an earlier flush is durable | It waits for the immutable memtables too |
| The base iterator of a scan leaks | The batch's iterator owns it |

Clones, fetches, pushes and deletions by libgit2 1.5.0 and dulwich succeeded. Libnbd 1.14.2 got a permitted answer to
16 boundary requests, with simple and with structured replies, and 6,000 random unaligned requests matched a model.
After the fixes, twelve layouts made by git 2.56 (bitmap extensions, cruft packs, commit graphs, reftables and others)
were imported with the source's refs and HEAD, both at once and in stages.

### Departures that remain

| Text | Product | Reason |
|---|---|---|
| Status 403 for an existing repository that the client may not access | 404 | A token learns no other names |
| A `version 1` line on request; an error for unknown version 0 capabilities | Version 0; ignored | Git accepts the answer |
| `NBD_CMD_FLAG_NO_HOLE` reserves space | It does not | Volumes are thin-provisioned |
| `NBD_ESHUTDOWN` during a shutdown | Requests in progress are answered, then the connection closes | A client can reconnect and resend without seeing an error |
| Requests before `NBD_CMD_DISC` are handled | 1,000 of 1,000 writes if the client reads the replies; 256 if it closes its socket at once | The close resets the connection, and the client has read no acknowledgment |
| A server disconnects only after a violation | Also for [stalls, revoked tokens and fencing](../docs/volumes.md) | Bounded memory, and the order of writes |

## Faults of the third review

| Fault | Evidence | Fix |
|---|---|---|
| **A stalled fetch could halt a storage node.** A flush of more than 10,922 objects reserved memory from the requests' budget, and a failed flush halts | With a 256 MiB heap, one unread fetch of a 40 MiB delta and eight pushes of 17,000 files halted the node; after the fix they did not, one run each. `MaintenanceTest` | Only background merges reserve. Deferring the flush was rejected: it is the flush that frees the heap |
| **A damaged ref list payload became a wrong ref.** Redo did not check its CRC, and the replica derived its digest from the damaged updates, so no scrub could notice | One flipped bit; `PushTest` | A mismatch makes the replica unreadable, so that it is repaired |

A stalled fetch still holds its memory until it is disconnected, and large requests are refused meanwhile.

Two caveats were examined by reading, and remain:

| Caveat | Why it remains |
|---|---|
| `Reclaim` applies long after the check of the current copy | The leader collects the old copy's reports when the command arrives, so a delayed command uses no stale report. Damage to the current copy during the delay has the same result as damage just after a prompt deletion. A deadline would never reclaim a copy whose verification outlasts it |
| A volume diverges if its leader loses power between writing the image and syncing its log | The member must also miss the move and fall behind the truncated log, and then both copies are kept. Either remedy, a synced write intent or applying only after the leader's own sync, puts the leader's disk on the path of every volume write |

## Faults of the first review

| Fault | Evidence | Fix |
|---|---|---|
| `--shallow-since` and `--shallow-exclude` named boundary commits that a shallow merge hides. The clone lacked them, and a later deepening fetch failed with `error in object: unshallow` | 26 of about 345 random histories; `FetchTest` | Name only commits that are reachable without passing the boundary |
| `--shallow-exclude=HEAD` was refused | `FetchTest` | Resolve HEAD |
| `NBD_CMD_DISC` closed TCP without the TLS shutdown that the specification requires | `NbdTlsFencingTest` | Send `close_notify` |
| Nothing bounded the inline packs applied during a checkpoint, which spreads its flushes over 20 s | [Below](#heap-use-during-a-checkpoint) | Backpressure in `UnflushedReplicas` |
| A state record that a killed process had written but not synced counted as durable after the restart. A checkpoint and then a power loss could lose it on that member | Reading only | One `syncfs` when a storage node starts |
| `syncfs` replaced fsync on any file system, but flushes nothing on most FUSE file systems | Reading only | Only on ext4, XFS, Btrfs and tmpfs |
| The unlink of a loose ref directly below `refs/` was not synced if the same flush then rewrote `packed-refs` | Reading only | Sync before the rewrite |
| Jetty does not limit connections by default, so idle clients could use every file descriptor | Reading only | `NetworkConnectionLimit` |
| A 48 KiB inline write to an unreachable peer could exceed the send buffer and block the Raft task | Reading only | 32 KiB |

### Random fetches

A script built histories with merges, several roots, skewed or equal commit times, submodule entries and tags
of tags. It pushed each one, then ran a clone and up to eight fetches with random shallow options and filters, using
git 2.39.5 or 2.56.0 and protocol version 0, 1 or 2.

The first oracle, git's own upload-pack, was a poor one. It has the same boundary fault, which is why the existing
comparison passed. It also left three clones shallow after `--unshallow`, and its `--deepen` changed in 2026. The second
oracle used invariants: no fetch fails, `git fsck` passes after each, and a last fetch of unlimited depth yields the
whole history. After the fixes, and after the gateway began to multiplex fetches, 300 of 300 histories passed.

Forty scripted cases with both clients found nothing more. They covered chunked bodies, atomic pushes, push
options, pushes from shallow and partial clones, submodules, fetches by object id and `git backfill`. Signed pushes,
`sparse:oid` and SHA-256 are refused, as documented.

Two suspicions were wrong. Under protocol version 0 a deepening fetch sometimes creates no ref for a tag, but the
pack does contain the tag. Git 2.56 fails some mirror pushes of unrelated history, and does so against its own
receive-pack too.

### Heap use during a checkpoint

With a 300 MiB heap, 2,000 repositories got a small push each, and then 900 others got 400 KB each. One run each:

| Version | Result |
|---|---|
| No bound | 525 pushes were acknowledged, and two of three members ended with `OutOfMemoryError` |
| The checkpoint stops spreading at a tenth of the heap, and the apply thread waits at a fifth | All 900 were acknowledged, in 12 s |

Two options were not built. Refusing writes at the leader would not protect a slower follower or a redo. A limit
in the log's `Checkpointer` would also stall volumes, whose changes do not stay on the heap.

### A clock fault that stopped every timer

In one fault run a restarted storage node never finished starting. Its process had loaded libfaketime for a
`CLOCK_RATE` fault. Started again in that environment, it hung in the sleep of at most 125 ms that precedes its first
`syncfs`. The harness was wrong: with `FAKETIME_FORCE_MONOTONIC_FIX=0`, libfaketime 0.9.10 lets no timed wait of
the JVM expire. Earlier `CLOCK_RATE` faults had therefore tested a node without timers, not one with a wrong clock rate.

| `FAKETIME_FORCE_MONOTONIC_FIX` | Real time of a JVM that waits 600 ms, at rate 0.3 | At rate 3 |
|---|---|---|
| 0 | Killed after 5 s | Killed after 5 s |
| 1, now used | 2.16 s | 0.36 s |

### MicroRaft

No mismatch with MicroRaft was found beyond those in [the Raft library](raft-library.md).

## Design

| Question | Finding |
|---|---|
| Can the safety argument be read in `protocol/` alone? | The guards could, but nothing combined them. The package comment now derives each promise and lists the duties of the other modules |
| Are fencing, moving and reclaiming written once? | Yes. The shared code tests the resource kind only to detach a volume that is closed, and to validate a new resource's spec |
| Does each file have one job? | `Replica`, `NbdClient` and `TextReport` did not, and are now split. The module graph has no cycle |
| Is anything hand-written that a library does? | Mainly the pack code and the RPC layer; see [the repository layout](repository-layout.md) and [the request path](request-path.md) |

A later pass used scripts to list repeated code, unused declarations, settings and protobuf fields, the words in identifiers,
and names in comments and docs that no code defines. A model read their findings and the first sentence of each
server class's comment, not every file.

| Finding | Change |
|---|---|
| System calls were linked in two classes, a replica was inspected by two RPC methods, a chunk's checksum loop was written three times, and the commands of an internal push twice | Each is written once |
| Nine benchmark commands printed and checked their results separately | `BenchmarkCommand` |
| Three methods and three protobuf fields were unused. Two of the fields made every status call to a leader wait for its Raft thread | Deleted |

A third pass read the guards and the move and sweep planners in `protocol/`, and all main code of `storage/` and `git/`.
Scripts covered the other modules.

| Finding | Change |
|---|---|
| The destination compared its digest with the source's only in the round that committed an `Append` or `Verify`. If the coordinator missed that round's failure, the next round succeeded and the move could seal. No way for the digests to differ is known | Every round compares them; `TransferRoundTest` |
| A flush and a snapshot each verified and merged small packs | `PackMerge`. A read error on a small pack now leaves it unmerged instead of failing the flush |
| Four classes generated random ids, and two built the handler that halts on a failed thread | `RandomIds`, `ThreadFailures` |
| `Replica` held both the record and the permits for its files | `ReplicaLock` |
| The safety argument omitted the write gate, volume fencing, the check of the current copy, and the evidence that a leader adds to `Seal` and `Reclaim` | Added |

These remain:

- The gateway's replay rules (`RoutedRequest`) and the destination's catch-up loop (`TransferRound`) are outside
  `protocol/`, so the simulator runs its own versions of them.
- `MoveDriver` and the benchmark's `RetryPolicy` have their own backoff, with other limits than `Backoff`.
- `PacketOutput` buffers pkt-lines for fetches, and shares only the length encoding with `PacketLines`.
- A drain's source merges a repository's small packs once for each destination member. The three snapshots are separate,
  short sessions, so sharing the result needs a cache with an expiry and a memory bound. It was neither built nor measured.
- A node cannot distinguish an interrupted deletion from files that an operator has put back at a deleted copy's path, and deletes
  both when it starts. Listing the pending deletions in the checkpoint would not suffice, because redo repeats the later ones.
- The load generator encodes packs and pushes itself, which keeps it independent of the code that it checks.
- The fault tests have two `Polling` classes and two `TestResource` fixtures.
- `CopyRecord.verified_members` is stored but never read.

## The fixes for data loss and wrong answers after 006c4ee

A model that had written none of these fixes checked them. It ran today's process tests against nodes and the command line
of 006c4ee (`-Dmover.nodeClassPath`, `-Dmover.launcher`), there with 40 s instead of 120 s for each wait. Where a test failed only
for lack of a field, a message or a command, it ran the scenario through the command line. "Script" is the reporter's reproduction,
which was run on both builds. Each result is from one run.

| Case | Test | At 006c4ee |
|---|---|---|
| An erased directory | `ErasedDirectoryTest` | Command line: an existing name is created again, the drain is COMPLETED, and the namespace is removed |
| An erased namespace | `ErasedNamespaceTest` | Command line: it takes a repository, `audit` is clean, a deletion times out, and the drain stays RUNNING |
| A drain and a removal need evidence | `NamespaceRemovalTest` | COMPLETED beside an unrecorded replica |
| `directory rebuild`, `namespace declare-lost`, `node add` | `DirectoryRebuildTest`, `ErasedNamespaceTest`, `RedundancyTest` | No such commands |
| A group of one member receives copies | `RedundancyTest` | The creation is not refused |
| `node replace` removes the old member too early | `RedundancyTest`, `MembershipTest` | Both need a new call, so a [port](#cases-that-were-shown-later) was run: the old member is removed while the new one's restore is blocked |
| A damaged pack on the leader | `DamagedCloneTest`, `DamagedLeaderTest` | The clone fails for 2 of 5 kinds of damage; a volume read gets `EIO` |
| A destination damaged before `Seal`; different damage on each member | `CommonFaultTest` | The old copy is not swept within the wait |
| A slow clone blocks a repair | `DamagedLeaderTest` | No repair within the wait |
| An old replica edited after its report | `ReplicaUnlinkTest` | COMPLETED in 4 of 4 variants |
| An edit under a missed write | `OldCopyRecoveryTest` | COMPLETED in 2 of 2 variants |
| Torn block reads | `ReadAtomicityTest` | Not repeated; [its author measured it](volume-read-atomicity.md) |
| `git pack-refs` | `StockMaintenanceTest` | Script fails |
| The duration `1M` | `QuantitiesTest` | Script fails |
| qcow2 as raw; `--overwrite` of an attached volume | `ClientProtocolAcceptanceTest` | Script fails, and the test at its first refusal |
| A nested repository, LFS pointers, the dry run | `RepositoryImportTest` | Five scripts fail |
| Linked work trees; a mistyped `set-head` | `RepositoryImportTest` | Its three tests fail: the main work tree's `refs/bisect` is imported in place of the linked one's `refs/worktree`, HEAD is wrong with reftables, and `set-head` exits with 0 |
| Details of the git protocol | `ProtocolDetailsTest`, `GitServiceTest` | Script fails |
| Content in a removed namespace's log | `NamespaceRemovalTest` | The test fails earlier; in a [port](#cases-that-were-shown-later), files of the removed namespace hold a pushed ref name |
| A name is free while a replica remains | `ReplicaUnlinkTest` | Fails in 2 of 2 variants |

### Cases that were shown later

Another model compiled tests in a checkout of 006c4ee and ran each once. The three import tests were copied unchanged.
The port for `node replace` blocks the learner at `storage.apply.CREATE`, lets a move land, and then blocks it at `storage.beforeRestore` instead.
Ten seconds later the old member was no voter at 006c4ee, and still was one in today's build. The port for `namespace remove` omits
the refusals that come first in `NamespaceRemovalTest`, and searches the data directories for `refs/heads/`.

### Further faults

| Fault | Fix | Test |
|---|---|---|
| **`--skip-unreadable-copies` gave up an intact old copy**, which the sweep would delete, if its recovery aborted for any reason, such as a cancellation or a full destination. The option had no test | Every member's replica is inspected first | `ErasedNamespaceTest` |
| **A gateway that could not reach a running namespace declared it lost** | The directory's heartbeats must agree | `CutOffGatewayTest` |
| Returning disks served a gateway that had missed the declaration | [A verdict before any client](lost-groups.md#how-an-erased-group-is-recognised) | `CutOffGatewayTest` |
| Damage on every member was permanent if their packs were merged differently, or if it was equal and its pack held later writes | [Patches by entry](replica-repair.md#repair-from-the-old-copy-after-later-writes) | `CommonFaultTest`, `PatchTest` |
| `EIO` after the first byte of a response failed the clone | Another member continues it | `PackWriterTest` |

The first version of the patch read a peer's entry through its block cache, which an existing test exposed: the cache had
bytes that the file no longer had, so the checked read and the written one could differ. A move that is the first to find
damage on every member still aborts, since it does not wait for the repair.

No loss was found by reading `namespace remove`, the erasure of logs, the rebuild or the check before an unlink.
`previous_hashes` and `released_attachment` need no feature level: the leader computes both, and an old member ignores them.
`UpgradeAcceptanceTest` now also closes, reopens, overwrites and moves a volume during the upgrade.

### Replaced tests

| Test | Finding |
|---|---|
| A sweep against an empty directory, now `ErasedDirectoryTest` | Weaker: the retention protected its deleted repository. It is zero now |
| A removed namespace's name is refused | The name may now be reused. `IncarnationTransitionsTest` still refuses the old disks |
| `DirectoryClusterTest`, `SweepProcedureTest`, `deletionFinishesAfterCrashBeforeUnlink` | Stricter |
| A reconnect beside a stopped NBD write | It no longer requires an immediate close, but completes the stale write and requires that it has no effect |
| `AuthorizationAcceptanceTest` | As strict, with one more route |
| A flush without free memory, in `MaintenanceTest` | Weaker: it left the pool's headroom free. Corrected |

## Known weaknesses, and a second check of changed tests

A model that had written none of this code fixed these. Each test was first run without its fix, once, and failed.

| Weakness | Fix | Test |
|---|---|---|
| The read-back used the page cache for packs under 512 KiB, refs, and a volume's hashes, sums and state. A volume's data was read directly | [Drop and reread](read-back.md) | `RestoreTest`, `VolumeCopyStoreTest` |
| Partitioned members acknowledged writes after `declare-lost` | [The gateways are fenced](lost-groups.md#members-that-are-only-cut-off) | `PartitionedNamespaceTest` |
| An old replica was unlinked under another program's writable descriptor | [A read lease](unlink-recheck.md#open-descriptors) | `ReplicaUnlinkTest` |
| An erased directory never formed again after `node replace` | [It forms from `directoryAddresses`](lost-groups.md#an-erased-directory-after-a-replacement) | `DirectoryRebuildTest` |

### No request is resent

At-most-once needs two things from the transport: an attempt arrives at most once, and a status that claims no effect is true. Reading found no fault.

| Place | Finding |
|---|---|
| `ConnectionPool` | It reconnects only after a failed ping, before the request is written |
| `RpcClient.callMultiplexed` | It loops only if the channel was closed and has not taken the call |
| `MultiplexedChannel`, `FrameQueue` | A call is either held or sent, under one monitor. Only a held one fails as UNREACHABLE. A failed write closes the connection |
| `GroupClient.call` | It does resend, and no write uses it |
| `WriteService`, `WriteBatch`, `ProposalQueue` | An appended entry fails only with an unknown outcome. RETRY precedes the proposal or follows its rejection |

`MultiplexedCallTest` now counts deliveries across a closed connection. `DelayedRequestTest` delays a multiplexed push for 25 s across two moves;
a blocked read keeps that connection alive, because the gateway sends nothing on a silent one. Both passed without a change to the product.

### The simulator's exemptions

They were committed with the code that needed them, so each was removed in turn and seeds 1 to 100 were run.

| Seeds | Exemption | Finding |
|---|---|---|
| 2, 14, 67; 17 in all | A duplicated attempt counts as an unknown outcome | Correct, given the audit above. The write is still duplicated, and must apply once |
| 7; 4 in all | A destination may be ahead of a sealed source | Correct: a stale round reads replicas that were activated. An unsealed source is still checked |
| 78 | Any piece may be sent twice while some member does not download | Too broad. Now only a piece that such a member fetched and then evicted |

The same commit dropped the check that no valid write is answered with INVALID. It is restored.

### Other tests

| Test | Finding |
|---|---|
| `HandlerPoolTest` | It refused 100 bytes where it had refused 1, because of the pool's headroom. It now asserts the exact bound: 46 bytes fit and 47 do not |
| Different damage on each member, in `CommonFaultTest` | The old copy or the log could have repaired it. Both are excluded now |
| The convergence tests | They accepted "cannot converge" from a move that converged, and no longer do |
| `CutOffGatewayTest` | Changed with the fix above, so it awaits another check: the operator now first removes the gateway that is cut off. Its assertions are unchanged |

The warning flapped in all three moves that cannot converge, in one traced run. For 8 MiB under 1 MiB/s it was on for 16 s of each cycle of
about 50 s, because any shrinking pass cleared it, and every repeated restore has one. It now lasts until the copy has gained for twice its longest pass,
or its bandwidth is raised. The two moves that converge showed no warning in that run. By reading, four reductions gave one even if the writers kept to each limit
and only the copy had slowed; they must now exceed it twofold, or be at the lowest limit.

## Two changed tests, checked by a model that wrote neither

`RecoveryTest` now waits for the election that a forced recovery causes, and `CutOffGatewayTest` first removes the cut-off gateway. Both keep every earlier assertion.

## The pipelined log, rename, the feed and conditional imports

A model that had written none of them read these at `b12e3c03`. It wrote no test for them, and changed no server code.

| Change | Read | Finding |
|---|---|---|
| Pipelining, `c5edd836` | The changes to `Replicator`, `ProposalQueue` and `PeerTransport`; `SendWindow`, `EnvelopeReader`, `AppendReceiver`, `LeaderFlusher`, `RaftCore` | No fault. Only contiguous requests of one stream and term are merged. A request behind a withheld entry fails the log match, so it acknowledges no missing payload |
| Payloads, `cc345fbf` | `PayloadStore` | No fault. The bound covers every uncommitted entry |
| Rename | `RenameTransitions`, `ResourceRenamer`, `Admission`, `Router` | The check for old versions sees only gateways with a heartbeat. A cut-off gateway of 0.1.0 sends no expected name, so it would keep serving the old one. Storage now refuses such a gateway's requests for a renamed repository |
| Feed | `FeedReader`, `FeedCursors`, `ChangeIndex`, `HistoryPosition`, the forced recovery | No new fault |
| Conditional import | `ImportPlanner`, `ImportWriter`, `RepositoryImport`, `PreparedImport`, the change to `WriteBatch` | No fault |
| The gateways' fence | `GatewayFence`, `LossDeclaration` | No new fault |

It did not read the overlapping volume batches (`70d75c5a`, `e5864445`), the dirty marker (`0d9fea7b`), `9ae8f023`, `87035e11`, `4e36f0d7`, the drain's window or any later commit.

| Known weakness that remains | Needs |
|---|---|
| A gateway that the directory does not know acknowledges writes to a namespace that was declared lost | A partition that hides both, `declare-lost`, and before it a rebuild, a wrong `node remove` or a gateway that never registered |
| A false DIVERGED after a power loss | An operator's resolution. Both copies are kept |
| The feed misses the restore of a whole group from images | A rollback of all three disks, which also loses acknowledged writes |

`NbdMemoryTest` resumed eight paused readers one after the other. The last ones stayed inside a 1 MiB reply while the first ones waited for memory, and
[the limits](../docs/limits.md) disconnect such a client after 5 s, so the test depended on the host's speed. It now resumes all at once, with the same assertions.
It can still fail if the transfer before that keeps a request waiting after the readers have been paused for 5 s. The failure was not reproduced.

## The last commits

Two more models, which had written none of them, read the server commits from `b12e3c03` to `8ebbd640` except `321da995`, `bd7a7831`, `34585ec3` and the first two fixes below, and the overlapping volume batches and the dirty marker.

| Finding | Result |
|---|---|
| A leader tried only once to hand over during a long restore | It tries every 2 s |
| A replica in which the scrub had found an object missing still passed the sweep's check | It fails that check while its store stays open |
| `CorruptionRepairTest` expected a second sweep to keep the old copy, from which the replica had been repaired meanwhile | The test also disables that source. It fails if the sweep ignores damage |
| `CommonFaultTest` could flush a follower before the push had reached its store, so two members merged alike | It waits for the follower's applied index, with the same assertions. That narrows the race, because a large push reaches the store later. A second, small push as a barrier took over 70 s instead of 7, and once did not end within 150 s, probably because so few unflushed bytes wait for the periodic flush. A small push now precedes each large one, so the members differ whichever way the race ends |

## Version requests and reused names

A reader who did not write `db1e7387` found no way to lose or repeat a write in it, and judged the changed `CommonFaultTest` as strict as before.

| Finding | Change |
|---|---|
| A read-only attach that checked the volume in storage waited for an unavailable namespace | It asks the directory instead, and falls back to the cache |
| Six cases of `DelayedRequestTest` delayed the request for the version, so they would have passed without fencing | That request reaches no failpoint of a write |
| A small push's body was sent with that request | It is empty |
| A drain of named resources trusted the cache | It asks the directory |
| A resumed advertisement could continue with the name's new owner | It is not repeated once a byte is sent |

## Tests that failed at a load average above 100

The suite ran beside the promise check. Each failure was a race in the test; the causes are inferred from the messages and the code.

| Test | Race | Change, with the same assertions |
|---|---|---|
| `PartitionedNamespaceTest` | The gateway's last heartbeat outlived the members', so the declaration failed at its later check, with another message | It waits for that heartbeat to expire |
| `ReplicaUnlinkTest` | The files' stamp changed after the report, which needs a second read: a late flush, or the unlink of a payload that shares a pack's inode | The log is truncated before the move |
| `FeedFaultTest` | A create was refused just after an erased member had become a voter, probably from the directory's older heartbeats | It waits until a create is accepted. The brief refusal remains |
| `NbdMemoryTest` | Paused readers reached the 5 s after which contention disconnects them | It is split. One case has the default timeout and no long transfer; the other checks every reply, with a timeout of 10 minutes |

A reviewer rejected two first versions as weaker: a retry in every test's create, and the longer timeout without the other case. Left from that review: a lagging gateway still
exports a purged volume whose name is unused, and all reads of it fail. Without the directory, a read-only attach with a token for all resources takes 5 s.
