# Bulk streams

## Problem

At `3544b871` a drain's bytes moved at 16% of uncapped links, and no machine was busy ([drain-time.md](drain-time.md)). Each piece of 1 MiB was a call on its own
connection and was copied about 29 times. A restore had at most 16 in flight, and one below 4 MiB. An idle connection was pinged first, and then restarted slow start.

## The record layer

Measured on loopback with pieces of 1 MiB, in CPU seconds per GiB and hop:

| Option | Cost | Decision |
|---|---|---|
| Calls on `SSLSocket` | 2.4 | Kept only below feature level 4. The same handlers serve it through an adapter |
| The JDK's `SSLEngine` with direct buffers | 2.0 | |
| An exported key and the JDK's AES-GCM | 1.0 | Rejected: a record protocol of our own |
| Netty's `SSLEngine` on BoringSSL | 1.0 | Chosen |

**Wrong guess: that BoringSSL could use the node's certificate.** It completed handshakes with P-256, P-384 and RSA keys, but not with P-521 or Ed25519, which the JDK accepts.
A stream therefore starts as an ordinary connection, with mutual TLS and the cluster secret. Both sides then send the fingerprint of a certificate that their process has generated, and start a second
session on the same socket that trusts only that. This needs no port, no protocol detection and no second trust configuration, and costs two round trips per stream.

Netty's event loops need a `SocketChannel`. A listener that returns those would make every timed read of every other call switch the blocking mode twice, so the engine runs on the blocking socket. That leaves two copies through the heap at each end.

A test that inverts one byte found a busy loop: after an invalid record, the engine reports success and throws only once its alert has been wrapped.

## Windows

A window settles at the rate multiplied by a target time, which is 1.5 times the fastest piece, between 100 and 500 ms. It holds 2 to 128 pieces, each charged to the memory budget.
Linux's default buffers limit a connection to about 3 MiB per round trip, so a peer gets a further stream for every four outstanding calls, up to eight.

A chunk of a pack is written only when the second before it is complete, which bounds what a restart loses. Before the request, that wait limits a file to 32 MiB per round trip, so on a [long path](drain-tails.md#shares) it precedes the write.
Pieces get their memory in order; otherwise later ones could hold all of it while they wait for an earlier one.

## Volumes

The first pass made a piece of each 1 MiB of address space, so one chunk in every 512 KiB took 6.6 times as long as the same data in one extent.

| Option | Assessment |
|---|---|
| Size pieces by the mean density | A dense region of a sparse volume gives pieces of 64 MiB |
| Count the chunks in the pages of hashes | One random read for each 512 KiB before the first byte moves |
| List the data file's extents, and treat them as written (chosen) | An empty restore needs no sums, sends no hashes of holes, and shares the code of later passes. A small volume's listing includes its data |

The listing is not trusted: a lost extent fails the digest. Above 524,288 extents, and when a restore resumes, sums are compared and pieces follow the address space as before.

## Round trips

The answer to a restore's first request comes with the opened snapshot, so it crosses the link once and saves a round trip: a repository's manifest and up to 16,384 refs, or a volume's listing.
More refs, the sums of a resumed restore, and later deltas still go to each receiver. Relaying them would save no time, and would make the end of every volume's copy depend on a relay.

The calls for copies of up to 128 KiB share one connection, and the source's leader is their primary, because it has just opened its replica.

**Not built: one sync round for a small restore.** Rounds are already shared by all restores of a node. Writing the state record in the same round as the data would save 125 ms of latency but no
device flush under load, and every open would have to distinguish a torn restore from damage.

## Measurements

One move of 512 MiB between namespaces of three members, with TLS and no traffic, in CPU seconds per GiB on all six members. These are single runs on a host whose load varied severalfold, which changes CPU times by about 30%.

| | Blobs | Volume |
|---|---|---|
| `3544b871`, two runs | 16.6, 14.5 | 23.8, 22.1 |
| Streams, windows and the listing | 13.0 | 21.6 |
| Later, with volume pieces off the heap; these runs include most of the read-back | 15.2 | 18.2 |

The source read each byte once in every run. **The gain is within the noise, and the targets of 8 and 12 for a whole drain are missed.** The inline answer took a move of a tiny volume from 56 to 44 ms on the storage nodes (100 volumes, one run each).
The larger windows and the shared connection for tiny copies were not timed by themselves.

| Move of an idle volume with 160 MiB, on a disk; one run each | `3544b871` | With the listing |
|---|---|---|
| Extents of 64 KiB with equal gaps | 0.7 s; 5 CPU s | 0.7 s; 5 CPU s |
| Extents of 4 KiB with equal gaps | 4.2 s; 11 CPU s | 2.4 s; 13 CPU s |
| 4 KiB in every 512 KiB | 6.8 s; 53 CPU s | 6.6 s; 19 CPU s |

The scattered move needs a third of the CPU time but is no faster. Each of its chunks is a disk operation that the scheduler now meters, which is the likely limit; that was not confirmed.

In a profile of the destination's move of blobs, AES-GCM was 4% of the samples. Copies were about 20%, thread switches 15% and CRC32C 8%. For a volume, SHA-256 was 23%.
**Wrong guess:** that protobuf wraps a direct buffer without copying it.

## Where the CPU time goes

A profile of all six members during a move of 512 MiB of blobs, at 15 CPU s/GiB, on a loaded host: copies in user space 12%, socket calls 15%, thread switches 8%, CRC32C 4%, AES-GCM 3%, disk calls 5%.
The rest is spread over Java code that 512 pieces do not get compiled, and over the nodes' idle work. A volume adds 4.5 s of SHA-256, for three receipts and three read-backs.

| Candidate | Finding |
|---|---|
| Each new stream built a key store | Its key derivation was 2% of a warm move, and delayed the first pieces. One key manager now serves all |
| A timed wait built an exception every 50 ms for each waiting piece | Up to 5% of the transfer's samples on a loaded destination. Removed |
| The source copied a pack's piece through the heap | About 1%. Removed |
| Aligned piece buffers | At most 5%, and direct I/O needs huge pages, which Netty's pool lacks. Not built |
| Sockets on direct memory | About 4%, for a second kind of listener. Not built |
| A scattered volume admitted each 4 KiB write by itself | 28% of the move's samples. With batches of eight, 11%; the move's samples fell from 20 to 14 s |
| Starting the writeback after each batch | **Failed:** concurrent `sync_file_range` calls took 36–39% of the samples, and the move 14 s instead of 10 |

A scattered move is bound by the device: 160 MiB in 40,960 extents need 42,000 writes on each member, against 400 for one extent. Its time, 9–10 s on one shared disk, did not change.
Fewer writes would need the holes to be filled, or another format.

## Fewer calls, streams and wake-ups

A profile of all six members (async-profiler, with kernel stacks) was flat. AES-GCM, CRC32C and copies were under a quarter of the samples for blobs. The rest was work for each record, frame and piece, and the probes, which cost by the second.

| Finding | Change |
|---|---|
| The engine processed one record per call, and allocated a direct copy of each heap buffer | The engine of Netty's handler, which processes many, on direct buffers. During a handshake it still takes one record, and needs room for all of it |
| TLS already authenticates a frame | No CRC32C of frames under TLS. The content's checksums remain |
| An uplink's limit follows its use, so a destination sent frames of 16 KiB on any link | 128 KiB until the link has shown a queue, and then 1 ms of its rate instead of 0.5 |
| Pieces that only waited at a sender opened up to 8 streams, with two handshakes each | A further stream needs 256 KiB per round trip or per millisecond on the newest |
| On an overloaded host, the polls of waiting pieces were about a sixth of the transfer's samples | The first follows 150 ms instead of 50, and the interval grows to 1 s |
| Most admissions read a file in `/proc` | Once per interval, unless work waits or the capacity is known |
| A volume's piece was two writes, and its read-back passed through the heap | One write. A full group without pending changes is hashed in the read buffer |
| At full size, handshakes were a fifth of the source leader's Java samples. **Wrong guess: with the destinations.** They were with its own members, one for each concurrent inspection | Inspections are multiplexed, and a client offers one key share instead of two |

**None was timed by itself, nor against its parent commit:** those runs timed out on the idle machine, and were dominated by noise on the shared one.

### Cost until empty

One resource of 512 MiB, TLS, no traffic, after two drains that warm the JVMs; sums over the six members, without JIT compilation. The versions alternated three times on an otherwise idle virtual machine with 32 cores,
where the clusters for blobs and for the volume ran at once. The first run of 0.3.0 with blobs timed out. All figures are measured.

| | `3544b871` | With these changes | Target | Limit, calculated |
|---|---|---|---|---|
| Blobs, CPU s/GiB | 21.0, 20.5 | 14.7, 14.2, 15.2 | 8 | 4 |
| Volume, CPU s/GiB | 42.5, 39.3, 42.2 | 21.8, 20.9, 21.2 | 12 | 9 with six passes of SHA-256 |
| Blobs; volume: seconds until empty | 3.3–3.4; 4.6–5.3 | 2.2–2.4; 2.6–2.7 | | |
| Reads per byte of a volume: source; destination | 4; 6 | 1; 3 | 1.15; 3.3 | 1; 3 |

Three local copies by `rsync -a --fsync` took 7.0–7.9 CPU s/GiB and 1.4–1.7 s in the same runs, without encryption, a network or a read-back.
0.3.0 had cost 17 and 40 on other machines, and the version before these changes 11–13 and 21–23, so **a single warm move gains little or nothing.** The changes aim at many slow transfers on new processes.
git/git took 22 CPU s/GiB in one run on a loaded host; the run of 0.3.0 beside it timed out.

The script reads its counters between the move and the sweep twice, and misses what happens in between: two runs showed under 3 reads per byte. With one interval, each member read 1.00 in five drains of blobs.

### What stands in the way

| Cost | Size in the profile | Possible change, not built |
|---|---|---|
| Sockets and TLS | About 1.2 CPU s/GiB for each of three hops, near the 1.0 of a bare loop | None |
| Thread switches and the wake-ups of a piece's threads | 12–17% in the kernel alone | Larger pieces, which lengthen every lateness threshold |
| SHA-256 of a volume | 4.1 CPU s/GiB, half of it on receipt | The sender hashes once, and receivers check its CRC32C: about 1.4 less |
| Allocation of piece buffers, and the copy for direct I/O | About 5% | Aligned slabs of huge pages |
| The delay probes | About 0.08 cores for each active member, since reduced | |

On separate machines the processors are no longer the first limit. At full size (`ecc26530`) the source's limit for its clients held work back from second 6 to 34, and pieces share that queue in proportion to their windows.
The move of 1 GiB has at most 8 pieces in it, took 45 s, and switched 14 s after all others. [Critical moves](critical-moves.md) continues from there.
