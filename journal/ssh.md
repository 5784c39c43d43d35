# Git over SSH

## Problem

A code host's users push with keys. Storage answers only stateless requests, which a gateway holds and replays across a cutover, while git over SSH is
one conversation on a pair of streams. The gateway therefore cuts the conversation into the requests of smart HTTP (`GitOperations`), and nothing below it changed.

## Fetches of protocol version 0

Version 2 is stateless on every transport: a request ends with a flush. In version 0 the server remembers the wants and the common commits.
Clients use it whenever `GIT_PROTOCOL` does not pass their SSH program.

| Option | Verdict |
|---|---|
| Offer only version 2 | Not built. It excludes those clients |
| A stateful upload-pack on the storage node | Not built. It would hold a copy while a client thinks, and could not be replayed |
| Answer every batch of haves with NAK, and send all with `done` | Not built. Without an ACK git lists its whole history |
| The gateway keeps the wants and the common haves | Chosen (`StatefulFetch`) |

What git's `fetch-pack.c` and `upload-pack.c` require, and a stateless response lacks:

- The shallow section is sent once, before the first have. A stateless response repeats it, so the last one is filtered. With `deepen-not` it depends on a ref, so the
  two are compared, and a difference fails the fetch instead of leaving a clone with a wrong boundary.
- The client runs one batch ahead, and counts the NAKs. Without `multi_ack` it gets one ACK, and nothing after it.
- `no-done` is for smart HTTP, and is removed from the advertisement.
- A stateful client flushes every 32 haves, where a stateless one doubles its batches. Sending all wants and common haves each time would be quadratic, so a batch
  carries at most 1,000 wants and 256 earlier haves. That can only withhold `ready`.

A test compares the lines with those of `git upload-pack` in the three modes. They differ only in `ready`, which git 2.39 omitted in a fetch with `deepen`.

## The end of a push

Stock git closes its stream after the pack. JGit does not, and a push that only deletes has no pack.

| Option | Verdict |
|---|---|
| Wait for the end of the stream | Not built. JGit would wait forever |
| Inflate each entry at the gateway | Not built. It repeats the costliest part of the validation, and needs its own limits against inflation bombs |
| Stream to storage, which knows the end | Not built. The push could not be replayed, and the webhook would come too late |
| After each read, test whether the last 20 bytes are the SHA-1 of the rest | Chosen (`PackStream`). One hash of the pack |

A pack can be made to contain the hash of its own prefix. It is then cut short, and storage refuses it. A damaged trailer from a client that keeps its stream open waits for the read timeout.

## Keys

| Option | Verdict |
|---|---|
| In the configuration that each namespace backs up | Not built. It is rewritten whole for each change, and a directory that lost entries would bring removed keys back |
| Records with deletion, and a backup of their own | Not built. It needs tombstones, and a second path to gateways that are cut off |
| Immutable records that share the ids of tokens; removal is a revocation | Chosen. Every mechanism of [revocation](token-revocation.md) applies, the chain of issuers included |

For each fingerprint the latest record counts, so the directory, the backups and the gateways' caches merge in any order (`SshKeySet`). A key does not expire with its issuer:
unlike a token it is listed, and users would lose their access after 90 days. Only the fingerprint is stored, since the client sends the key.
A gateway asks the directory about an unknown key, so that a new one works at once; two lookups run at a time, because anybody can cause them.
The library's asynchronous authentication would avoid blocking, but it is a way out of `doAuth` that precedes the check of the signature.

The host key is derived from the cluster secret. A file would have to be copied to every gateway, and one in the directory would have to be backed up.

## Memory

The library's output stream waits only for the channel's window, which the client chooses, so `ChannelOutput` waits for the socket. Reserving the input window of 2 MiB
would allow 50 commands in a heap of 512 MiB, so `ChannelInput` charges only what is queued. A new connection displaces the oldest unauthenticated one, as in HTTP.
Replies to other requests, such as keepalives, went to a queue without a limit. An independent test filled a heap of 256 MiB with 1.2 million of them in 20 s. A connection with 512 unsent packets is now closed.
Suspending its reads instead could deadlock a key exchange, during which the library queues replies.
That test also found two bad refusals. A disconnection inside `setAuthenticated` overtook the encrypted reply, so clients reported a corrupted MAC; and the library replaces the reason of a refused channel.

## Beside OpenSSH

Measured with `bench/ssh-transport.sh` on one otherwise idle host (32 cores of an AMD EPYC, loopback), with git 2.39.5 and OpenSSH 9.2 as the client of both servers.
Three runs, each with a new cluster, one warm-up round for mover, and then the servers in turn. Mover writes three replicas to the same disk, and the peer one.
Both use the key exchange `curve25519-sha256`. The history has 23,867 objects in 5.7 MiB: one commit for each file of this project.

| Median (range) | OpenSSH and git | mover, SSH | mover, HTTP |
|---|---|---|---|
| Small push, ms | 179 (176-192) | 101 (97-109) | 40 (39-44) |
| Small fetch, ms | 170 (164-176) | 106 (102-112) | 37 (37-44) |
| `ls-remote`, ms | 153 (150-164) | 95 (89-105) | 23 (23-23) |
| `ls-remote` by 16 clients, per s | 96 (92-98) | 142 (140-144) | 603 (592-627) |
| Push of the history, s | 0.81 (0.66-0.84) | 0.53 (0.51-0.62) | 0.54 (0.47-0.56) |
| Clone of the history, s | 0.70 (0.62-0.70) | 0.64 (0.59-0.74) | 0.40 (0.40-0.41) |
| Push of 256 MiB, s | 2.79 (2.73-2.97) | 3.62 (3.39-4.59) | 3.72 (3.17-4.56) |
| Clone of 256 MiB, s | 3.52 (3.39-3.95) | 3.85 (3.58-4.99) | 3.80 (3.39-3.92) |

Small commands are 1.6 to 1.8 times as fast as the peer's. The large push is 1.3 times slower, as it is over HTTP, so the transport is not the cause.
SSH adds 60 to 70 ms to a small command. That was not profiled; a delayed acknowledgment during the handshake (40 ms) is the first suspect.

The large push is a sequence of stages. In ms, measured in one push on a loaded host: the upload to the gateway 1,083 (`git pack-objects` alone takes 636), the transfer to the leader 271, its checksum 170,
indexing 484, the sync 120, the read-back 186, replication and commit 551. The checksum and the sync now overlap with the indexing. On an idle host, three alternating runs of three pushes had means of
5.35, 3.15 and 3.52 s before, and 3.08, 3.03 and 2.98 s after; the first run was disturbed, and OpenSSH was not timed again.
Replicating during the read-back would precede the check of the followers' space. What remains needs a write that starts before its spool is complete.

The first run was unfair to the peer: it stored the 16 MiB blobs loose, and searched for deltas among them in each clone (187 s on a loaded host). It now keeps the pack.

A client takes its own first choice among the offered algorithms. ChaCha20-Poly1305, which the library computes in plain Java, and `sntrup761x25519` are left out as presumably slow;
neither was measured. Clients from OpenSSH 9.0 to 9.8 therefore get no post-quantum key exchange.
