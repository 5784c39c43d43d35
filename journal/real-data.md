# Deep histories and fast writers

Figures are measured, from one run each. [Another entry](large-resource-runs.md) has later ones.

## Verifying three million objects

The first monorepo run took 204 s to move 1 GB on a heavily shared machine. Earlier benchmarks had at most 256 commits per
repository and hid the cause: the destination's connectivity check walked from the refs, newest first, and so decoded
most of a delta chain for each tree. Each link also searched the index of every pack.

The table shows a move of 3.1 GB with 3 million objects and 500,000 refs on an idle 8-core VM, with freshly started nodes.
Each row undoes one change of commit 17b77e5.

| Variant | Move | Destination CPU | Decision |
|---|---|---|---|
| All changes | 21.7 s | 68 s | |
| Walk from the refs with 4 threads, instead of scanning packs in file order | 78.3 s | 122 s | Scan. It is valid because pushes check the links of unreachable objects too |
| No Bloom filter per pack | 24.8 s | 81 s | Keep the filter. A lookup tries every pack, and a 24 GB repository has 81 |
| Large files go through the block cache, instead of 1 KiB direct reads | 18.5 s | 59 s | The bypass was reverted |

The bypass was a wrong guess. The profile showed `BlockCache.getBlock` first and frequent young collections, but the
small reads cost more. A clone of depth 20,000 took 16.0 s with it and 16.5 s without.

Caching only the last eight and every eighth result of a delta chain shortened that clone from 19.2 s to 16.5 s.

The generator changed after the first run too, so its 204 s is not comparable with the table. It had written ref deltas
and chosen directories uniformly; it now writes offset deltas, as git does, and skews its changes.

Still slow: verification takes about 58 s at 18.5 GB, where it reads the header of every entry back from disk. Checking
chunks while they are in memory would avoid that. Clones still walk from the refs and take minutes.

## Moves that never finished

Writers were limited only when a whole pass had failed to halve the remainder. With that rule, two cases of
the convergence tests were still copying after 300 s, with no writer limit:

| Case | State after 300 s | Cause | Now |
|---|---|---|---|
| An 8 MiB range of a volume, overwritten continuously | 313 MB transferred | The range fits the last pass, which reports a remainder of 0. The source drops its 64 MiB of changes while that pass is in transit, and the restore starts again | 49 s |
| Pushes of 5 MiB | 315 of 681 MB transferred | Each restore is several times larger than the previous one, and was judged only at its end | 45 s |

The fixes count a restore that has to be repeated, and compare the source's growth with the copy during a pass.

Two more changes came from reading the code and were not measured separately. Independent delays of 2 s leave no interval
without a large push once there are several writers, so those pushes are now released together. And a throttled gateway
sent one 4 MiB batch every 2 s from a queue of 40 MiB per connection, which exceeds 20 s; an overdue queue now overrides
that.

Carrying payloads in `Append` would remove the repeated restore and the 10 s delay. It was not built, because it adds a
second path by which payloads enter a namespace.

## Placement

A 22 GB run was refused with 24.5 GB free, since placement reserves 2% of the capacity (252 GiB here). In the next run, a
drain that started right after a sweep failed on a free-space report from before that sweep. The benchmark now waits
3 s. The drain still treats a lack of room as a permanent failure of that resource.

## One longer run of the fuzz tests

`-Dmover.fuzzCount=N` sets the count of the seeded loops; the properties had their `tries` raised.

| Parser | Test | Inputs |
|---|---|---|
| NBD | `NbdServerTest` | 20,000 |
| RPC frames | `RpcFaultTest` | 20,000 |
| Log records | `LogStoreTest` | 4,000 |
| Tokens | `TokensTest` | 109,580 |
| Push commands; packs; fetch requests | `PushRequestTest`; `PackValidationTest`; `FetchTest` | 200,000 each |
| Repository and volume state files | `StateFileTest`; `VolumeStateTest` | 200,000 each |
| Namespace checkpoints | `NamespaceCheckpointTest` | 120,000 |

The fuzzers mutate valid inputs without coverage feedback. They found one defect, since fixed: a volume state file with
a valid checksum and an unknown digest encoding threw an unchecked exception.

## Single trials without a script

Runs A and B are the first monorepo runs: 18.5 GB with three replicas on seven VMs, and 24.1 GB with one replica on a shared host.
In run A's first large move, the transfer took about 87 s and verification about 58 s.

Run B's repository then moved back without a bandwidth limit, while two stock git clients pushed 5 MB commits. The
destination received SIGKILL after about 10 GB and fetched 15.3 GB after its restart. The move took 106 s, all 52 pushes
succeeded (the slowest in 6.6 s), and `git fsck --connectivity-only` passed on the replica.

After about 37,000 pushes, run B's repository had 77 packs of at least 256 MiB, which are never merged, and 4 smaller ones.

One `git push` of 5.0 GB, including a blob of 2.5 GB, took 74 s on a busy 8-core VM with one replica. Its move took 4.3 s.
Neither the gateway nor a storage node exceeded 156 MiB of resident memory through the push, the move and a clone.

## The largest monorepo runs

Single runs of builds that read large packs without the block cache, which made verification slower. Run A was
`bench monorepo --url URL --size 18400MB --moves 2`, and run B `bench monorepo --cluster DIR --size 24GB --moves 1 --max-bandwidth 120MB`.
Percentiles are those of the 50 pushes a second.

| | Run A | Run B |
|---|---|---|
| Replicas per namespace | 3 | 1 |
| Machines | Six storage VMs and one for the other roles and the client; 8 AMD EPYC cores each; round trips of at least 2 ms | One 32-core VM with one disk, shared (load average 100 to 190) |
| What bounded the size | 24 GiB free on each VM, less the reserves | 52 GB for both copies |
| Storage heap | 1 GiB | 1 GiB |
| Bandwidth limit | None | 120 MB/s |
| Writes lost; client errors | 0 of 548,542; 0 | 0 of 537,899; 0 |

Each imported ref counts as one write. The traffic had doubled the 1 MB repository when it moved.

| Run | Size | Copy time | Copy rate | Cutover delay | Push p50 | Push p99 | Slowest push |
|---|---|---|---|---|---|---|---|
| A, the cluster's first move | 1.9 MB | 0.84 s | 2.3 MB/s | 308 ms | 17 ms | 282 ms | 0.30 s |
| A | 2.3 MB | 0.43 s | 5.4 MB/s | 57 ms | 17 ms | 84 ms | 0.08 s |
| A | 18.5 GB | 145 s | 128 MB/s | 32 ms | 9 ms | 54 ms | 1.03 s |
| A | 18.5 GB | 162 s | 115 MB/s | 34 ms | 12 ms | 81 ms | 1.48 s |
| B, the cluster's first move | 1.9 MB | 1.1 s | 1.6 MB/s | 392 ms | 27 ms | 301 ms | 0.41 s |
| B | 24.1 GB | 243 s | 99 MB/s | 33 ms | 12 ms | 194 ms | 1.32 s |
