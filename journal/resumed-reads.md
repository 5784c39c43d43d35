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
