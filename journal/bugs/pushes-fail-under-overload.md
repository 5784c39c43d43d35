# pushes-fail-under-overload

**Found by** the developers: [3 to 7% of the pushes failed](../fault-runs.md#faults-at-the-peak-rate) at 4,000 a second on one saturated host. A model compared the failures with the promises.

| Failure | Verdict |
|---|---|
| The generator dropped a push because 10,000 were outstanding | All of the counted failures were of this kind. No server received them. They show a backlog, which is a matter of speed |
| An attempt was refused as `OVERLOADED`, or after `gateway.holdTimeout` | A [documented bound](../../docs/request-path.md#bounds). The client is told to retry, and no acknowledged write was lost |
| A push took up to 32 s with its retries | Time without a leader, [not a pause](write-waits-beyond-20-seconds.md) |
| Concurrent pushes crash the leader | Not seen in those runs, but found in this attempt. It breaks the memory bound, and is [fixed](concurrent-pushes-exhaust-heap.md) |

**Attempt.** `bench drain --fault source-leader-stop --push-rate 600` at `9180acda`, with 2,500 small repositories on the source, once, at a load average above 100.
None of the 16,008 pushes during the drain failed or was dropped, and the slowest took 3.6 s. The shared host could not offer 4,000 a second, so that rate was not tried,
and the backlog at that rate on one host is unchanged.
