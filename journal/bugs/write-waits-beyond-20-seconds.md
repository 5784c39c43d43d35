# write-waits-beyond-20-seconds

**Found by** the developers' fault runs: a pause of 25.7 s beside restarts, writes of 22.5 s under leader kills, and one of 20.12 s on an
overloaded host. Pushes of 8 MiB or more and NBD requests were suspected, because the gateway holds them for longer than 20 s.

**Attempt.** A repository and a volume were paused, and every coordinator was killed. The times are from the pause to the acknowledgement,
in one run each at a load average of about 100:

| Case | Push of 32 MiB | NBD write |
|---|---|---|
| The pause expires | 18.7 s | 18.7 s |
| The source's leader is killed after 15 s | 16.8 s | 15.4 s |

**Result.** Not reproduced. The bound does not depend on the gateway's hold: the leader ends a pause after 19 s, and a new leader ends an
inherited one at once. The gateway refuses a smaller push after 19.8 s. The two longer delays included time without a leader, which is
an unavailable namespace and no pause. No process can bound its answer on a host that does not schedule it, which is the case of 20.12 s
([the margin](../gateway-hold-and-replay.md#the-margin-below-20-s)). Nothing was changed.
