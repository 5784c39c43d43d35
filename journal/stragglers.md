# Slow members in a bulk copy

## Problem

Each destination member relayed a third of the pieces and was bypassed only after a failure. A copy of 1 GiB with one slow relay took 79 s of an 88 s drain, and a follower
that ran a tenth of the time made a move five times as long. After the majority had finished, the move also waited as long again for the third member.

## Who relays

| Option | Assessment |
|---|---|
| The leader fetches everything | A slow follower never matters, but the leader's uplink carries every byte twice, and nothing helps when that uplink is the slow part |
| The leader assigns relays by their progress | Its reports are a second old, and the largest moves start before it has any |
| Each member bypasses the relays that it finds late | Members that disagree fetch a piece twice. If each blames the others, the source sends everything three times |
| One verdict for the namespace, carried by every request and response (chosen) | The highest sequence number wins, so members agree after one message. At most one member is bypassed, and the verdict changes at most once a second |

A relay is late after 100 ms plus three times the slowest recent or outstanding response of the source, so a slow source makes nobody late. A wait is counted in intervals, so a paused process does not blame its peers.
Under an operator's bandwidth limit no relay is late, because a piece may wait for its turn for any time.

A bypassed member must ask relays that follow it in a piece's order, which could form a cycle. Such a request forbids forwarding, and is refused if the relay is itself waiting for one. The simulator checks that.

## Who sends

A request is cancelled and repeated with another sender after 100 ms plus four times that sender's response time.

At full size the source's leader was short of processor time while its followers were not, so its cost counts four times. In a model it still sends a third once the others have queues.

**Failed: counting every response as a sample.** A killed sender refuses connections within a millisecond, and so looked like the fastest. Every other request was abandoned after its bytes were in the socket,
and the source sent 181–216 MB of a copy of 101 MB (measured). With samples only from full pieces it sent 101–104 MB.

## Who is waited for

After the leader and a majority have finished, the others get as long again, and at least 2 s. A member gets 50 ms if it is the late relay, has under half of the bytes after 4 s, has lagged by 200 ms four times in a row, or is 2 s behind with another restore.
An eighth of the time for everyone was tried first; comparing the bytes tells a slow member from a healthy one instead.
A shorter period for everyone would leave healthy members out on a busy host.

A member that is left out continues from its peers' files. With 64 unfinished restores it gets no further one, and repairs those replicas when it applies `Verify`. The old copy waits for all members either way.

**Wrong guess: that any restore could simply continue.** A volume's last pass needs the snapshot, which has closed. A slow follower fetched whole volumes, failed up to 100 s after the move began, and its repair then hashed them again.
An idle volume was repaired only when something examined it. Such a restore now stops when the member applies `Verify`, and any failed one starts the repair.

On 17 machines, with a follower that ran a tenth of the time, a drain's last switch came after 39 s; at `3544b871` one move had not switched after 400 s. Those are single runs that include other changes.

A leader is never left out. If a majority has over twice its bytes, and 16 MiB more, after 4 s, it hands over to the member that is furthest, at most every 30 s.
The new leader joins the running restores. With a leader behind links of 256 KiB/s, a move of 96 MiB otherwise needs minutes.

## Pieces that were sent twice

With overloaded destinations the source sent 1.21 bytes per byte, above the bound of 1.15. **Wrong guess: that verdicts changed too often.**
One logged run of `uncapped-short` on an overloaded host had at most six verdicts per namespace, and sent 1,566 pieces for 1,399 (measured):

| Pieces sent more than once | Cause | Change |
|---|---|---|
| 86 | A request to a late relay was abandoned, although that relay had fetched the piece | A verdict abandons only requests that are late themselves. A new relay first asks its peers |
| 43 | Nothing was abandoned. By reading: a verdict expired, and the member that relayed again fetched its share of its whole backlog from the source | After any change of the routes, a piece is looked for in the peers' files first |
| 7 | A late sender's piece was repeated | None |
| 6 | A relay failed, or a peer lacked the piece | None |

The late member could also blame a healthy one. It fetches nothing from the source, so it had no response time to compare with. It now gives no verdicts.
`BulkTransferTest` once counted 147 MB for a copy of 101 MB before these changes, which fits that cause. The logged run was not repeated.

## One late answer is weak evidence

At a load average of 100, `BulkTransferTest` found that a healthy relay had forwarded 4 MiB instead of at least 8: by reading, one late answer had bypassed it for the rest of the copy.

| Option | Assessment |
|---|---|
| A higher threshold | A member that runs a tenth of the time answers a small window within it, and then sets the pace |
| Several late answers | The pieces in flight are late together after any pause |
| A verdict lasts 2 s, and four times as long if it recurs, up to 30 s (chosen) | A member that is really slow costs two more late rounds, once. Only the verdict's author ends it early, so the members do not each change the routes |

## A leader whose restore hangs

A handover needed a lead of 16 MiB, so a smaller copy waited for its leader without a bound. The leader now also hands over when a majority finished as long ago as it took, and at least 10 s.

## What the drain learns

On 16 machines at `0d2843d3` (one run each), `slow-member` deleted its last copy 30 s after the last switch, and `busy-volumes` gave its slowest destination 20 further moves while about ten there were unfinished, the oldest after 30 s.

| Cause, by reading and from the coordinator's log | Change |
|---|---|
| A move reported its fastest member | It also reports what a member that is far behind lacks. The drain uses that member's rate and remainder |
| Moves that left the slow member out ended in 1–5 s, so its namespace always had the least backlog | Each adds up to 64 MiB to the backlog, which decays by 3% a second. The drain does not learn when a member has caught up |
| Moves accumulate on a slow destination, so it supplied most rate samples and became the reference | Slowness is relative to the median destination |
| A relocation expected the best rate of any destination, of up to 59 noisy ones | It expects their median |

Unit tests reproduce each. **None was timed by itself.** The relocations of the 72-machine `uncapped` run were six moves, and it sent 1.04 bytes per byte without the clients' share (1.16 with it).

## What remains

Packs under 8 MiB come only from the primary, however slow it becomes. A member that turns slow after a large move has begun delays the deletion of its old copy by its own catch-up;
only later moves [avoid its namespace](drain-tails.md).
