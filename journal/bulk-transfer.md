# Bulk transfer

The transport and the handling of slow members have since been replaced: see [bulk-streams.md](bulk-streams.md) and [stragglers.md](stragglers.md).

## The problem

At `006c4ee` each source member sent the whole namespace to one member of the destination, at full speed. On
[the fleet benchmark](fleet-benchmark.md) that was 3.2 bytes sent per byte moved, 25–29% of the roofline on links of 1 Gbit/s,
and a push p99 of 26–32 s. Every destination member also walked all objects, so git/git took 7–21 s where its bytes needed 2.

## Design

A copy is divided into pieces of 1 MiB that any source member can serve. One receiver fetches a piece, from the sender with the lowest
response time multiplied by its outstanding requests, and the others fetch it from that receiver. Receivers pull, so a failed relay needs
no recovery protocol: the next receiver in the piece's order asks the source. Each receiver checks the source's checksums itself.

| Change | Gain, measured |
|---|---|
| Relaying and striping | 3.15–3.25 bytes sent per byte became 1.05–1.08. The rate is that of [the scheduler](background-scheduler.md): 13% of the roofline with its first version, 82% with its last |
| Striping, with one member at a quarter of the speed | 82% of the sum of the three links; the members sent 104, 103 and 28 MiB/s. `006c4ee` reached 12% on one host |
| Recorded proofs in place of the walk | git/git on one host with TLS: 1.2–1.7 s, against 6.7–9.1 s. Not timed apart from the new transfer, which took one blob of that size from 1.8–3.1 s to 0.7–2.5 s |
| Spreading the small moves | Push p99 during the drain fell from 653 to 115 ms, and the rate rose from 45% to 59% (one run each, with 40% of the final jitter allowance) |

## Chain or scatter

Both are in the parent of `4bedfbc`, selected by the property `mover.relayChain`. In the chain, one receiver per copy fetches everything
and each passes it to the next. In the scatter, a piece's hash selects the receiver that fetches it. Single runs on 19 machines, without read-back:

| Source links | Scatter | Chain |
|---|---|---|
| 1 Gbit/s | 81.6% | 80.4%, 81.3% |
| 1 Gbit/s, 40% of the jitter allowance | 58.9% | 62.9% |
| Uncapped | 39.6 s | 38.3 s |

The differences are within the noise of those machines: with eight or more moves at once, the chain's heads are spread too. The scatter
stays, because a single large copy then needs two thirds of a receiver's uplink and not all of it, and a piece takes two hops and not three.

## The order of a drain

The first order filled the concurrency of 256 with the smallest resources at the start. At the end, the byte window again admitted 256 moves
of 1–2 MiB. Both bursts opened hundreds of TLS connections and ran cold code. Pushes to *other* namespaces had a p99 of 190–1,240 ms.

**Wrong guess:** that this was the queue on the source's links. Halving the rate left that p99 at 653 ms. The smallest resources now get the
fraction of the concurrency that per-move work has in the remaining work, about 19 moves here, and both ends meet at the middle sizes.
A namespace of only tiny resources still gets all 256.

## What failed

- Volume pieces first began at each receiver's first missing chunk. After an interruption the receivers asked for different ranges and
  shared none: 74 MB were sent where the test allows 67. Pieces are now aligned.
- Packs have one checksum per chunk of many pieces. Pieces are fetched in file order and their CRC32C values are concatenated, so that no chunk is
  read back for its check and an interruption loses at most two chunks.
- A volume of 8 MiB under a ceiling of 1 MiB/s neither moved nor reported "cannot converge" in five minutes. The first guess was that each pass is longer
  than the last, so one pass under a limit that leaves a larger remainder now suffices for the report. That changed nothing. The second guess, a replay of over 200 MB
  of overwrites, was wrong too: the source retains only 64 MiB, so its fix (`6db646a`) could never run. A trace then showed the cycle. The remainder grew from 40 MiB until
  the source dropped changes, and the restage that followed was not counted as falling behind. It now is.
- Two cases of `DiskFailureTest` assumed that every source member sends. They now count the bytes that each destination member receives, and stop the copy at the receivers.

## The limit on uncapped links

The senders' schedulers allowed 400–1,900 MiB/s there and granted 40–400, so the senders wait for requests. Each of the six destination hosts
receives half of the drain's rate and relays a third, through a user-space tunnel, and some lost 25–45% of their processor time to other tenants.
A copy proceeds at the pace of its slowest relay. 70% of the roofline would need about 650 MiB/s into each of them.
A window of 2 GiB in place of 512 MiB was tried only with a reduced jitter allowance, and was slower (62 s). More destination hosts were not tried.

In a profile of one sender, hashing volume chunks for the old copies' digests was the largest item (16% of the Java samples), followed by merging unflushed packs (9%),
reading pieces (9%) and connection handshakes (4%). The profiler does not sample the AES intrinsics.

## One member, 40 GB

`bench monorepo --size 40GB`, one replica per namespace, TLS, the source on disk and the destination in tmpfs: 114 s, or 351 MB/s. The rate alternated between
about 240 MiB/s and bursts of 900–1,340 MiB/s, in which the source used 2.0–2.7 cores. In the slow periods the destination used four cores, probably
for the virtual machine's first touch of each page of tmpfs. That was not confirmed.

With 8 GB and both sides on the disk, four moves at `aa2b066b` ran at 931, 961, 791 and 1,000 MB/s, which supports that guess. The two storage nodes together used 4.2, 3.9, 3.2 and 3.7 cores, against 0.5 for the pushes alone.
The disk then reads and writes about 1.9 GB/s in all, so it is the likely limit.

## Bytes repeated after a restart

`InterruptedCopyTest` kills the destination after 72 of 96 MiB, and in about half of the runs on a busy host the source then sent 64–80 MiB instead of at most 48. Two causes were possible, and both are removed:

| Cause | Evidence | Change |
|---|---|---|
| A new attempt knew nothing of the receivers' files, so the source sent whatever the slowest one lacked | With one member's pack truncated, it sent all 96 MiB | A resumed restore offers its verified chunks, and asks its peers before the source |
| The window bounded the number of pieces, but not their span, so one slow piece could spoil an early chunk | By reading; one failed run had files of 65, 63 and 65 MiB, so no member lagged | A chunk starts only when the second before it is complete |

With the first change alone, eight concurrent runs sent 32–48 MiB. The second was not measured by itself.

A third cause failed the test once in about seven full test runs, with 67 MiB. A receiver learns what its files hold only when its own restore starts, and until then it told
its peers "absent" or relayed from the source. `PieceRelayTest` reproduces it with one receiver that starts 0.5 s late and one that never does: the source sent 89 of 90 pieces
where 30 were missing. A resumed receiver now says so in its requests. The relay then waits up to 5 s for its own restore, and asks its peers' files too: 30 pieces.
A review found a fourth, by reading: if both followers are still recovering, the leader fetches the rest alone, and its complete replica then serves nobody. A recovering member now waits up to 3 s before it
refuses a large copy. Still repeated: pieces of receivers that a leader change has left in different sessions. Volumes [were added later](bugs/resumed-volume-copy-resends-chunks.md).

## The rules in 0.4.0

- **Relaying.** A copy is divided into pieces, which travel on persistent streams to the node's usual port. A piece's hash selects the destination member that fetches it, and the others fetch it from that member. A relay that fails is bypassed for 10 s, and one that is late for 2 s, or up to 30 s if that recurs.
- **Striping.** Any source member that holds a piece may send it. A slow one sends fewer, as does the leader while the others have capacity, and a late piece is requested from another. Packs under 8 MiB come from one member, the *primary*.
- **Checking.** Every receiver verifies the source's checksums, and after a mismatch asks each sender in turn. Corruption aborts the move only if it recurs with every member as the primary, and no member can [repair](../docs/architecture.md#repair) it.
- **Resuming.** A repeated restore keeps every chunk whose checksum matches. A repository loses at most two unfinished chunks of 16 MiB, and pieces beyond them only if the round trip needs over 48 MiB in flight.
- **Batches.** A drain moves up to 64 resources of at most 448 KiB in lockstep. They share each call, log entry and sync, and keep their own guards. A source follower sends their whole snapshots, or after 0.5 s leaves the rest to another, and each receiver renames the replicas into place once they are durable. A move that fails a step continues alone. Small old copies share the calls of their deletion likewise.
- **Finishing.** `Verify` needs a checked, fsynced replica on a majority. The other members get as long again (2 s to 5 minutes), unless they are known to be slow or have under half of the bytes. They then finish from their peers, and the old copy is kept until then. A member that is full by then aborts the move. A leader that is so far behind, or still restoring 10 s after the others, lets another member lead.

Every new replica is read back from its device before the old copy is deleted, and by the scrub: volume data and packs from 512 KiB with direct I/O, other files after their eviction from the page cache.
