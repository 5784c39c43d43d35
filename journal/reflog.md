# The reflog

A code host could not tell who had rewound a branch, or to what. The importer needed the same history, and kept a Bloom filter of changed names instead.
The reflog had to be versioned state that `Seal` covers, and add no file to a small repository: on a disk of 3,000 operations a second, each file costs a drain several.

## Where it is stored

| Option | Why not |
|---|---|
| Git's `logs/` | A file for each ref |
| The copy's record, like receipts | Every record is in memory and in each checkpoint, and an entry has about 100 bytes |
| A bounded list in `mover-state` | The first plan. At 1 MiB for each repository, an hour of 10,000 uneven pushes a second holds about 1.5 GB on the heaps (extrapolated). One `push --mirror` would evict the entries that undo it |
| Segment files for large reflogs | Snapshots, restores, the undo of a restore, repairs, the scrub and the detection of foreign files would each need a case |
| **The newest 2 KiB in the manifest, and older segments as blobs** | Chosen |

Applying a change appends its record to the newest segment. A full segment becomes a blob in a memory pack, like a small push. Every member derives the same blobs,
so nothing is added to the log but the subject and the time. Packs already have transfer, checksums, merging and repair.
Segments link to their predecessor and to each 64th and 4,096th, so the oldest page of a million entries was read as fast as the newest.

The digest covers the newest segment's bytes, and through the blob ids all others. Three consequences were easy to miss:

- Whatever computes a digest from refs must subtract that part. The gateway's `move diff` did so too, and now receives it with HEAD.
- No ref reaches the blobs, so a walk does not notice their loss. A rebase that leaves out a damaged pack would have succeeded with a broken chain; each full walk now also reads the chain.
  The price: a segment that all three replicas have lost stops their repair, as a lost commit does.
- A prune must keep `ReflogReader.listBlobIds`.

Retention is the life of the repository. An entry costs 40 bytes beside a push of 1,767, whose objects are never dropped either, and nothing depends on a clock.

## The upgrade

Version 0.3.0 cannot verify a digest that covers a reflog, and moves must continue during an upgrade. The level of the repository's own group is therefore not enough.

- Leaving the reflog out of the digest would have let an old destination drop it, and the policy, silently.
- Waiting for proof that every namespace has level 4 would leave the first seconds of a new cluster, and the outage of any namespace, without entries.
- Chosen: a gateway asks for a reflog unless it has seen an older node within a minute, and the leader also needs level 4. A reflog that has started never pauses.
  If a gateway guesses wrong, an old destination refuses the manifest's format 2, and that move fails until the destination is upgraded.

## The importer

An import's record names the refs that it resolves, and the first import resolves all. The refs that clients have changed are then a function of the reflog.
The leader reads it once before its lock, and only the newer records under it. The protocol with importers is unchanged.
The set in the attributes remains for changes without a reflog, and the stored filter is still read; nothing writes one.
[Three](bugs/import-reports-false-conflict.md) [open](bugs/repeated-restore-false-conflict.md) [bugs](bugs/adoption-undoes-unrecorded-deletion.md) ended with it.

## The feed

A cursor holds log indexes, and entries hold versions. Storing the namespace and log index in each record would make delivery stateless and exact, but needs rules for moves, pages and recoveries.
Instead `repo changes --reflog` stores the last position of each repository that was written in the last hour, and uses the entries' times for the others.

## Cost

All measured. The store alone: 20,000 pushes of 1.5 KB to one repository, thread CPU time for each, three alternating runs after warm-up.

| | Validate and decide (leader) | Apply (each member) | Flush (each member) | Stored |
|---|---|---|---|---|
| Without a reflog | 19.8–22.3 µs | 3.9–4.5 µs | 10.2–12.1 µs | 1,767 B |
| With a reflog | 20.9–24.3 µs | 8.9–10.3 µs | 11.0–14.2 µs | 1,807 B |
| Also protected, with a blob limit | 24.4–27.8 µs | 9.2–10.3 µs | 12.3–14.7 µs | 1,807 B |

A local cluster on an idle host of 32 cores, commit 1649200d against its parent, three alternating runs. Each of 16 clients reads the advertisement and pushes to one repository.
The drain moves and deletes 1,500 repositories of 4 KiB without traffic; its figures are sums over a side's three members, for each repository.

| | Before | After |
|---|---|---|
| Pushes a second | 3,216; 3,099; 3,153 | 2,941; 3,154; 2,645 |
| Leader's CPU for a push, ms | 0.50; 0.51; 0.49 | 0.53; 0.49; 0.60 |
| Gateway's CPU for a push, ms | 0.46; 0.48; 0.46 | 0.47; 0.45; 0.51 |
| One push of 100,000 refs, s | 1.42; 1.45; 1.40 | 1.42; 1.31; 1.77 |
| Drain, s | 6.2; 6.3; 5.7 | 7.3; 6.0; 6.2 |
| Source's CPU, ms | 13.4; 14.4; 14.9 | 15.4; 14.2; 14.6 |
| Destination's CPU, ms | 15.5; 20.0; 18.9 | 18.2; 20.4; 18.5 |
| Destination's writes, KiB | 193; 235; 247 | 221; 266; 218 |

Every range overlaps, but the median push rate is 7% lower. The store's 7 µs explain only 1.5% of the leader's time.

`mover bench push --push-rate 2000` on a shared, loaded host, with the same commits alternately: the servers' CPU for a push was 4.98, 4.89 and 4.68 ms before, and 4.77, 5.09 and 4.75 ms after.
The host's load decided its latencies: p99 was 24, 49 and 167 ms before, and 287, 18 and 563 ms after.

On that host, `repo reflog --json` listed 100,000 entries in 1.7 to 2.1 s (three runs), and they take 27 MB in an export.
A storage heap of 1 GiB still accepted one push of a million refs with names of 58 bytes (one run).
