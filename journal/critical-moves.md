# The moves and members that end a drain

All figures are measured, in single runs on separate machines, unless marked.

## Where the time went

| Run | Symptom | Cause, from the hosts' samples and the queues' metrics |
|---|---|---|
| Full size, `ecc26530` | 1 GiB took 45 s, and switched 14 s after all others | Until second 33 its 8 pieces waited in the source's limit for clients, behind all others. Afterwards the source had no queue, and the rate stayed at 30–55 MiB/s. Its destination also took small moves and their read-backs throughout, but has no metrics |
| `uncapped`, 59 destinations | The three largest ran at 17–40 MiB/s | The source had no queue. A destination's host had a thread waiting for one of its 3 cores 70–90% of the time, at 50–110 MiB/s for its three members. The two largest went to namespaces that share a host |
| 400 Mbit/s, `8125d71e` | 75.5% of the links | For 15 s the links ran at 60%, and then at 91%. Small moves and compilation loaded the leader, so the limit for clients fell, and it held back the idle followers' pieces. That is 5.8 s, and the guard needs 4.8 |
| `uncapped` and `slow-member`, 12 destinations, `976d6da5` | Empty 22 s after the last switch | One member's host was idle, and read (or wrote) a constant 8 MiB/s above its base for 20 s (14 s). That is the minimum of a disk's limit |
| `slow-member`, `0d2843d3` | The largest move went to the slow member's namespace | A member measures its own latency, and only while it runs |

**Wrong guesses:** that one restore is serial on the destination, or uses too few senders or relays. Pieces are hashed and written by their own threads, the three members received equal shares, and one move of 512 MiB on a busy host is
gone from its source after 2.3 s. And that a member which was left out catches up slowly because of a timeout or a lock: its 16 repairs ended together when its limit rose.

## Which move gets more

| Option | Assessment |
|---|---|
| A minimum window of up to 32 for any large restore (`6ddf9a3c`) | Not applied. The minimum follows the remainder, so it is back at 8 for the last 256 MiB and at 2 for the last 64, where the tail is. It does nothing for a destination that is the limit, and always applies, so it delays busy resources on slow links. That is by reading; it was not timed |
| The source orders pieces by their restore's remainder | No messages, but all large moves would end together, before their read-backs, and in a drain of only large resources the busy ones would starve. Not built |
| **The coordinator names up to four moves** | It already polls the source's members four times a second, and the pieces' headers tell the destination. Such a piece is passed by no cheap disk operation, passes other pieces, and has a window of at least 16 |

Further moves avoid a critical move's destination (12 times its backlog) and the namespaces on its hosts (3 times), and half of those namespaces' bytes always count.
**At first both had one factor of 4 and all bytes counted.** With 12 destinations nearly all were then near a critical move, and one got seven further moves beside its own.

**Failed: every move with a 32nd of the remaining bytes is critical.** The tail went, but the busy resources stayed longer, and their clients used the links. A move is now critical only if it needs over 32 MiB/s to end with the drain, and gets less than twice what it needs.
`slow-links-short` on an otherwise idle host, the first two rows alternately:

| Build | Half / 90% / all switched, s | Empty, s | Sent per byte, with the clients' |
|---|---|---|---|
| `bd9390ba` | 6.0–6.8 / 15.5–16.1 / 22.3–24.5 | 27.5, 24.9, 25.2 | 1.24–1.27 |
| `c72d997c`: a 32nd | 11.3–11.8 / 21.4–21.7 / 22.4–23.6 | 25.8, 23.1, 25.6 | 1.32–1.38 |

So **on slow links the order of the pieces gains nothing.** The present rule was not timed; at that case's 60 MiB/s it selects only a move with over half of the remaining bytes.
The gain at full size has not been measured. At a quarter of that size with `c72d997c`, 1 GiB took 15 s and the large moves ended together, 10 s before the small ones; no earlier build ran that case.

## The limit for clients and sent pieces

A sent piece is charged an eighth, so the limit's minimum lets a member send 51 MiB/s instead of 7.8. The disk's and the link's queues still apply.
By CPU time that is too little: a sent MiB costs 4–7 ms and a tiny snapshot, which is now charged as much, 0.6 ms. But followers send the pieces, and the latency comes from the leader.
In the quarter-size run the source's limit held work back in one of six samples, and its clients' p99 did not rise. The gain behind 400 Mbit/s is at most those 5.8 s, which would give 79.8% (calculated).

## A limit that collapses

A stall of a shared disk passes for its capacity. A low limit also has intervals of 400 ms, for each of which a probe grew as for 100 ms. And the limit applies to the device's whole use, so beside busy nodes it leaves only the reservation.

| Change | In `DiskAdmissionTest`'s model |
|---|---|
| **Failed:** a capacity below a tenth of the recent throughput is never confirmed | No change: the time went into the probe, and not into long holds |
| And such a limit doubles in each interval | From 1,000 to 6–25 MiB/s and back: half of the rate after 0.5–3.5 s, instead of 1–9 s |
| That throughput is remembered for 120 s instead of 20, and a limit under 32 MiB/s and a quarter of it counts too | From 200 MiB/s, with collapses of up to 30 s: within 4 s in four cases instead of one |
| A use of 1.5 times the limit without a delay ends a hold | Beside others that use 125 of 400 MiB/s, a node that had learnt 60 gets over 100 within 3 s in four cases instead of none |

A device that really loses nine tenths of its rate is now probed about every 2 s for some minutes, which its clients notice. None of this has run on separate machines.

## A paused member

Each member also reports its round trip to the slowest peer, and placement uses the larger of the two latencies. **Its effect is weak on a loaded host,** where every peer is late.
In one run of `slow-member-short` there, at `5f31b98e`, the slow namespace got 16 of 105 moves, as before, and not the two largest. The last switch came after 11.6 s, and the source was empty after 18.9 s.
The last copy went to that namespace after 9 s. With three destinations, the factor for critical moves on the other two may outweigh its slowness; that was not confirmed.

## CPU time

Sums over six members until the source is empty, in CPU s/GiB, without compilation. Three clusters ran side by side on a shared host with a load average of 65–170, and took turns for their third, fourth and fifth drain.
rsync made three local copies with `-a --fsync`, without encryption, a network or a read-back.

| | `3544b871` | `976d6da5` | `5f31b98e` | rsync | Target |
|---|---|---|---|---|---|
| 512 MiB of blobs | 14.6, 14.4, 16.1 | 12.7, 11.0, 11.5 | 11.8, 12.1, 11.7 | 8.5, 4.6, 5.5 | 8 |
| git/git, once indexed | 67.9, 68.7, 73.6 | 13.8, 12.9, 12.4 | 13.1, 13.3, 12.3 | 7.4, 4.3, 4.1 | 8 |
| A volume of 512 MiB | 40.9, 38.2, 52.0 | 22.4, 22.7, 27.7 | 23.7, 25.4, 20.9 | 7.4, 4.5, 3.9 | 12 |

All three targets are missed, and the last two builds do not differ. The volume's six members read 4.0–4.7 bytes per byte at `5f31b98e`, against 4.0–4.1; that was not examined.

| Attempt | Result |
|---|---|
| Frames of whole socket writes: 128 KiB took two under TLS | 42–44 write calls per MiB instead of 48–50. **No gain in CPU time beyond the noise** |
| A quarter of the link's probes while it shows no queue (`c35a8088`) | **Reverted.** The probes are about a tenth of the samples, but `LinkAdmissionTest` then found queues behind bursts and on a shared link |

## What stands in the way

- **CPU time.** The profile is flat. On a destination, for blobs: thread switches and wake-ups 15%, copies 10%, AES-GCM 4.5%, CRC32C 2%, and no other symbol above 1.1%. A volume adds SHA-256, 25% of its samples, which every receiver must compute twice.
  The rest is work for each piece of 1 MiB and each second. Larger pieces would cut it, and lengthen every threshold for lateness. Half of the samples of a freshly imported git/git are the six members' reachability indexes, which a move carries only once they exist.
- **70% of uncapped links, and twice rsync.** Twelve destinations of 4 cores each received 120 MiB/s while 68% busy, with a thread waiting 58% of the time. At 100% they would take about 700 MiB/s together (extrapolated), which is 40% of the links and just twice rsync's 33 s.
  Their own limits for clients held work back in most samples of two of the three namespaces that had metrics. The last switch came after 32 s.
- **One slow member:** the last switch came after 32.2 s against 32.4 s, on the same machines at `976d6da5`, so that target is met.
- **25 ms:** 36.6 s at `976d6da5`, but no run without the delay shared its machines. More than 16,384 refs and a volume's last deltas still cross the link [three times](bulk-streams.md#round-trips).
