# The directory's state and the gateway's cache

## Problem

The directory holds 2.19 million resources, and should hold ten times that. A coordinator needs the 50
unfinished moves among millions of records, a gateway needs every route without the directory, and each
command may arrive twice or late. The simulator has to run the same code without I/O.

All figures are measured, on a 32-core VM shared with other work.

## Where the state is kept

| Option | Outcome |
|---|---|
| Heap maps and a serialized snapshot | Not built. Two maps of routes alone, without copy lists or indexes, took 866 MiB at 2.19 million, and each checkpoint would rewrite all of it |
| RocksDB with its write-ahead log | Not built. The Raft log already makes each command durable |
| RocksDB without it, behind a four-method ordered key-value interface | Chosen. About 500 MiB on disk; a checkpoint flushes only recent writes; the simulator supplies a `TreeMap` |

Storing the applied index at each checkpoint is not enough. RocksDB also flushes when its write buffer is
full, and several commands share a log index, so the files can end in the middle of an index. Replay would
then run earlier commands against later state, where a rejected one could be accepted on one member only.
Each transaction therefore stores (complete index, command count), and replay skips up to there.

## Apply rate

The first version (commit 305717d) sent each read and write to an indexed write batch. In a profile of one
million creates and 36,000 moves, nine of ten samples were inside RocksDB, half of those in point reads.
The state machine reads a record again to derive its indexes and its result, and rewrites the same counters.

One store without Raft: 300,000 creates in batches of 500, then 36,000 moves with one command per
transaction. The variants ran side by side, three times.

| Variant | Creates/s | Moves/s | Listing unfinished moves |
|---|---|---|---|
| First version | 10,700–12,000 | 2,750–2,970 | 4.5–5.8 ms |
| Reads cached and writes coalesced per transaction | 17,300–19,300 | 3,150–3,390 | 6.0–7.7 ms |
| Also a Bloom filter on the write buffer | 20,300–21,900 | 2,990–4,140 | 7.3–8.5 ms |

Both changes are kept. The listing was empty, so its time is presumably spent on the tombstones of finished
moves; why it rose was not investigated. With Raft and 2.19 million resources the directory records
1,120–1,600 moves a second, against a target of 300.

## Duplicates

A caller-chosen id makes an accepted command idempotent, but not a rejected one: a `BeginMove` refused because
another move was open could arrive again after that move, and a repeated pause could undo a resume. Such
requests carry a request id under which the outcome is stored. A drain's `BeginMove` and `ReserveName` do not:
the drain still needs that move, and the sweep aborts a reservation that nobody completes.

The state machine ends a drain from counts. A coordinator that ends it on an empty listing would miss a
reservation or an inbound move that began before the namespace closed. A property test recomputes every
count after random commands and duplicates. It disproved the assumption that only departures change a drain:
a cancelled drain's count was wrong once its namespace was reopened and received a resource.

## The gateway's cache

| Representation | Heap at 2.19 million | At 22 million |
|---|---|---|
| Protocol Buffers messages in two `ConcurrentHashMap`s | 866 MiB | Not run |
| One byte array per route in two open-addressing sets (chosen) | 192 MiB | 1,935 MiB |

The cost is one lock and a decode per lookup. Filling the table with 22 million routes took 109 s, which is
acceptable only because a gateway serves by lookup while it loads.

A full load merges into the table and includes the tombstones of purged resources. Replacing the table would
be simpler, but a directory that came back empty would then empty every gateway.

## Twenty-two million with a smaller block cache

At `2a00410`, with a block cache of 256 MiB on 8 cores, 22 million resources gave 22,500 creates/s and 1,650–1,800 moves/s, and a gateway loaded
every route in 95–114 s. At `41f4429`, with [32 MiB](soak.md#memory) and on a loaded host, the figures were 16,400, 420–930 and 161–190 s; a timeout ended that run
in its third round. **The cache and the load were not separated, so a regression is not excluded.** At 2.19 million, the earlier build made 16,800 creates/s
and 1,120–1,600 moves/s on a shared host, which the later one exceeds.

## Capacity

Three member processes with 1 GiB heaps and fsync, on 16 cores of one VM. Names have about 27 characters. Every figure is
measured at `41f4429`. Ranges cover two or three rounds; creates ran once. The larger run shared its cores and disk with a cluster at peak load,
and was slower than [an earlier one](directory-store.md#twenty-two-million-with-a-smaller-block-cache).

| | 2.19 million resources | 22 million |
|---|---|---|
| Creates, 500 per request, four clients | 23,500/s | 16,400/s |
| Moves, four commands each, 50 at once | 1,560–1,790/s | 420–930/s |
| Database of one member | 505–535 MiB | 3.6 GiB |
| Peak resident memory of the leader | 0.8–0.9 GiB | 0.9–1.1 GiB |
| Snapshot, without the flush of the write buffers | 3–5 ms | 7–106 ms |
| All members ready after SIGKILL of all | 4.5–7.0 s | 5.0–7.1 s |
| Member with an empty disk ready and voting, over loopback | 3.8–4.4 s | 16–17 s |
| Gateway cache answers its first lookup, JVM start excluded | 0.08–0.27 s | 0.11–0.62 s |
| Gateway cache holds every route | 12–13 s | 161–190 s |
| Gateway cache heap | 222 MiB | 1,959 MiB |

These are the directory's costs only; no storage node takes part. To repeat the run, use
`bench/component.sh directory NEW_DIRECTORY 2190000`. It takes about four minutes, or over half an hour with 22000000.

## Many gateways at once

Every gateway loads every route, and nothing bounded that work on the leader. The same benchmark now has 64 clients load pages for 10 s, beside the lookups on which loading gateways depend.
It ran with 400,000 resources, all processes on 6 cores of a shared host, in three rounds for each build. The builds did not alternate, and the load average was 140 after the first and 74 after the second.

| | Unbounded | One page at a time for every three cores |
|---|---|---|
| Lookup p50, ms | 78, 201, 181 | 1, 1, 1 |
| Lookup p99, ms | 2,073, 3,117, 1,364 | 18, 12, 32 |
| Routes served, millions | 4.0, 1.0, 3.0 | 8.7, 11.6, 5.3 |
| Pages that timed out; reports of a silent leader | 107; 6 | 0; 0 |

A request that has waited 250 ms gets an empty page. A refusal would be retried inside the client for 5 s, during which the gateway follows no revocation.
At that rate, 64 gateways would need 20–45 minutes for 22 million routes (extrapolated), and serve by lookup meanwhile. A cluster of 100 namespaces with that many resources has not been run.

## The rules in 0.4.0

```
RESERVED ─CommitCreate→ LIVE ─current copy purged→ PURGED ─last copy deleted→ RELEASED
RESERVED ─AbortCreate→ RELEASED
```

A resource's record lists each copy from the allocation of its epoch until every member has unlinked it. The
[name](../docs/limits.md#names) is released when that list is empty. A rename reserves the new name, writes it to the current copy like a push, and then
releases the old one, unless an old copy records it: then only its former owner can take it until that copy is deleted. Any gateway finishes an interrupted rename.

A delayed duplicate of a command has no effect: the caller chooses the ids, states only advance, and the outcome of
any other command is stored under its request id.

A namespace receives new copies in proportion to:

```
usable bytes of the fullest member / (1 + writes per second / (100 + mean writes per second))
```
