# Checking the bytes that a fetch serves

## Problem

A fetch copied compressed entries without looking at them. One inverted byte on the leader failed every clone in the
client, and the server learned nothing, so no repair started.

## What to check against

| Option | Cost |
|---|---|
| The CRC32C of each 16 MiB chunk | A small fetch reads 16 MiB for each chunk that it touches. Remembering the result misses later damage. Not built |
| The SHA-1 of each object | Inflates and resolves every delta that is now copied. Not built |
| **The CRC-32 of each entry, from the pack's index** | Reads only what the fetch uses, and needs no new format |

Decoded entries are checked too: zlib's checksum does not cover an entry's type or base offset, and a wrong selection
cannot be corrected once the object count is sent. A damaged offset or CRC in the index fails the same check. A damaged
id makes an object seem absent, so the index is checked against its trailer before the server blames a client.

Measured on a shared host at a load average of about 80, alternating with 0.1.0: full clones of 237,368 objects and
254 MB, four rounds of three after a warm-up.

| | Storage node's CPU time for one clone |
|---|---|
| 0.1.0 | 1.58–1.72 s |
| With the checks | 1.82–2.04 s |

## Continuing a response

Members merge packs independently, so a peer may not have the damaged chunk, and its pack for the same request has
other bytes. The leader therefore sends the ids that it has not written, and passes the peer's entries through its own
SHA-1 trailer. An offset delta is relative, so those entries are valid at any position.
