# Resuming a read on the next leader

## Problem

A storage node gives reads 15 s after SIGTERM. A longer clone ended with `early EOF`, although the guarantees said that a rolling restart causes no client error.

## Options

The last was built first. [Spooling followed](bugs/clone-not-resumed.md), and the last now serves the responses that do not fit.

| Option | Assessment |
|---|---|
| Wait for every clone | One slow client keeps the group at two members for hours, and a crash is not covered |
| Spool responses in the gateway | A disk write for every cloned byte |
| Name the remaining objects, as `PeerContinuation` does | The gateway would have to inflate and hash the pack, and a cut inside an entry cannot be continued |
| Repeat the request, and skip a verified prefix (chosen) | Needs nothing from storage, so it covers crashes too. Costs two CRCs of each byte, and the prefix is read again |

Members merge packs independently, so equal responses are not guaranteed. The gateway compares 64 bits of checksum, and git checks the pack's SHA-1 as well.
Keepalive packets depend on timing and are left out of the comparison. The first version stopped skipping inside a keepalive whose header reached the
position of the cut, and wrongly reported a difference; a test of every offset found that.

## Evidence

In `RollingRestartAcceptanceTest`, stock git clones 132 MiB from 41 pushes while the leader is killed twice, and the clone passes `git fsck --strict`.
How often the members of a long-lived repository produce equal bytes has not been measured, nor has the CPU time of the checksums.

## The rules in 0.4.0

A pack of 16 MiB or more has a checkpoint between entries every 4 MiB, and clients receive it up to the last one; after a node failure the leader supplies the remaining entries.
Any other response, and a pack to which `include-tag` added a tag, is sent once the gateway has all of it. Meanwhile the client receives the lines before the pack, and 4,000 bytes of keepalives a second, which `http.lowSpeedLimit` must allow.
If the storage node exits or falls silent, the gateway sends the request to the leader, up to four times, and uses that response instead.

Responses share with slow NBD uploads three quarters of `gateway.maxSpoolSize`. Responses leave a quarter of that size, or of a smaller disk, free;
uploads leave a quarter of that size, or of the space that would be free without them if that is less. A response that does not fit is passed on as it arrives,
from its last stored checkpoint, as is a pack without a side band, which git never requests. After a node failure the gateway then discards as many bytes of the next response as the client already has, and continues if their checksum is the same.
Otherwise it aborts the connection. That can happen if:

- the members have merged their packs into a different order, or only one had the memory for offset deltas;
- a push has changed the listed refs, or the tags that the pack includes;
- the request exceeds 1 MiB (about 20,000 wanted refs), because the gateway does not retain it.
