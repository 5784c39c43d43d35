# Holding and replaying requests in the gateway

## Problem

Stock git does not retry a failed push, and NBD has no retry code. A pause, an election or a cutover must
therefore look like a slow request. Replaying a write creates the opposite risk: a push of A→B, replayed
after another client's force push back to A, passes its old-value check a second time.

## At most once

| Option | Verdict |
|---|---|
| Rely on git's old-value check | Fails on A→B→A, and block writes have no such check |
| Keep receipts for a fixed time | Safety would depend on clocks and on a bound for message delay |
| Send a known version with the request id | Chosen. Storage refuses a request if it has evicted any receipt above that version, so eviction is safe at any time |

The gateway caches the last version it saw of each resource. If an attempt with an unknown outcome names a stale one, the client gets an unknown outcome although nothing may have
been applied. **Wrong guess:** that the advertisement before each push rules this out. It may pass through another gateway, and two pushes of 734,861 failed so when a leader lost power.
A gateway without a version from the last 30 s now sends -1 first, which every storage version refuses with its current one. That costs a round trip, and during a cutover it waits for Activate. A stale entry had cost the same, and the body too.

Only a raised fence turns an unknown outcome into a definite refusal. "Closed" does not: a restore would
let a delayed attempt through.

## When to cache a successor

Caching the successor as soon as a sealed source names it saves a round trip for concurrent requests. But
those requests would reach a STAGING destination without the sealed version and digest, and could not
activate it. The route is cached after the destination's first answer instead.

## What counts as hold time

A single deadline would refuse every push whose transfer and validation take more than 20 s. Leaving out
all time inside attempts would never expire, because storage parks a paused write inside the attempt. A
body of 8 MiB or more therefore gets an allowance of one second per 256 KiB, which only time inside
attempts consumes. Smaller pushes are answered within `gateway.holdTimeout`.

The timeout is not derived from `move.maxPause`: a short pause limit should not make pushes fail during an
election. NBD requests are held for two minutes, because one EIO can make a mounted file system read-only.

## Refusing a push

Git does not display the body of an HTTP error to `git-receive-pack`. Refusals are therefore status 200
with `ng <ref> <reason>`. For an oversized push the gateway discards up to 1 GiB more of the body so that
git reads that report, and past that prefers a quick 413 to a clear message.

## Cost

Measured once on a shared 32-core machine (load average about 16), with a stub storage process that answers
at once: 64 connections, 8,000 pushes/s, each an advertisement and a 1.6 KB POST. After warm-up the gateway
process used 0.55–0.63 ms of CPU per push over four 5 s intervals. It has not been profiled.

## The margin below 20 s

`CoordinatorOutageTest` once measured a delay of 20.12 s on an overloaded host. The leader checked for expired pauses every 200 ms, which
used up to a fifth of the 1 s margin, and more when the check ran late. A thread now sleeps until the expiry itself. The gain was not measured.
Expiry at 17 s was rejected, because the schedules assert that an abandoned pause lasts at least 19 s. If `Resume` and the held write need
over 0.8 s together, a push that was held from the start of the pause is still refused with a retry.

## The rules in 0.4.0

- The gateway replays a held request under the same request id. A copy keeps receipts of recent writes, which move with it.
  A request names a version from before its first attempt, and is refused if a later receipt was evicted. So it applies at most once.
  A gateway that has seen no version of the resource for 30 s asks for one first.

| Event | Behavior |
|---|---|
| The leader is overloaded | The gateway halves its requests in flight, then raises them gradually |
| The namespace does not answer | All requests queue; one is sent every 20 ms |
| The copy has moved | The request is replayed at the new namespace |
| The copy is paused or under repair, or the disk is full | The request is retried within 100 ms; on a full disk without its body, until there is space |
| `gateway.holdTimeout` ends | The request is refused |

Storage starts no commit within 0.5 s of the gateway's deadline. While it validates a write or waits for memory, it reports progress, which extends that deadline.
An API request that creates or changes one resource has one hold for all of its calls; a call that begins at its end still gets 1 s. A name that the gateway has not cached adds up to 5 s.
