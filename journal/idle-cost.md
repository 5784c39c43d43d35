# The cost of an idle cluster

## Problem

187 idle nodes should use under 3 cores, or 1.6% of a core each. With 60 namespaces, directory nodes were seen at 60%
and storage nodes at 1 to 3%.

## Causes

**The topology poll was quadratic.** Every storage node read the whole cluster view every two seconds: for 180 nodes,
90 linearizable reads and 16,200 serialized reports per second (computed). A longer interval was rejected, because a source
must know a new destination's members to finish a cutover while the directory is down. Storage nodes now send a fingerprint
of the memberships and get an empty reply, and the directory rebuilds that view at most once a second.

**Timers on virtual threads.** Per-thread scheduler statistics of a storage follower (two namespaces, TLS, 15 s, a shared host
at a load average above 100) showed:

| Threads | Share of a core | Wakeups per second |
|---|---|---|
| Virtual thread scheduler | 1.0–1.1% | 106–117 |
| JIT compilers, a minute after the start | 0.7–0.9% | |
| Raft | 0.45% | 21 |
| RPC timers | 0.18% | 8 |
| G1 refinement | 0.15% | 20 |

The guess was that about 20 periodic runs per second cost so much because each wakes several carrier threads. On platform
threads they halved those wakeups (54 per second) but used the same 1.0%, so that change was dropped.

A follower therefore still uses about 2% without compilation on that host, which misses the target. Neither that figure nor
the fingerprint has been measured with 60 namespaces or on an idle host. Untried: one timer for all housekeeping, and slower
heartbeats for an idle group.

## Fewer periodic runs

Each variant ran beside the unchanged build: one namespace, the mean of its three nodes over 20 s, a minute after the start, on a
shared host. The figures exclude the JIT compilers, which still used 0.4%.

| Variant | Share of a core, unchanged / variant | Wakeups per second | Decision |
|---|---|---|---|
| Periodic tasks aligned to common times | 1.79% / 1.67% | 125 / 113 | Dropped |
| Five times the interval after 30 s without a log entry, a cutover or a repair | 1.55% / 1.29% | 113 / 84 | Kept |

Extrapolated, 180 nodes use 2.3 cores, or 3.0 while they compile.

## One idle interval

Virtual threads still caused 44 of 78 wakeups per second. The log's compaction and membership tasks had no backoff, and two 200 ms
tasks ran every second. All now run every 5 s while idle; the Raft tick and the status report end the backoff. Heartbeats, reports and
timeouts are unchanged. The method is as above, 45 s after the start, and the variant also had unrelated commits.

| Pair | Share of a core, unchanged / variant | Wakeups per second |
|---|---|---|
| 1 | 1.03% / 0.87% | 78.4 / 62.9 |
| 2 | 1.23% / 1.02% | 79.2 / 63.6 |
| 3 | 1.08% / 0.90% | 70.9 / 58.8 |

Extrapolated by that ratio, the 3.4 cores of 60 namespaces become 2.9.
