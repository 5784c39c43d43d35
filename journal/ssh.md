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
