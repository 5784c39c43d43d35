# Recovery from an outage, and leader failure

## Problem

On [many machines](scale.md), a leader at 65% of its CPU stayed saturated for over a minute after the last fault. Each held request
retried every 100 ms, so 20 gateways turned a backlog of N requests into 10 N attempts per second. Reading the code showed three more causes:

- A push's advertisement shared every limit with fetches, which outnumbered it six to one.
- Two unavailable namespaces filled a gateway's whole limit for advertisements.
- An attempt could start 100 ms before its deadline. The leader did the work, and the timeout made the gateway try another member.

## Options

| Option | Decision |
|---|---|
| A longer backoff per request | Not tried: attempts still grow with the backlog, and every election takes longer for clients |
| One queue with strict priority for pushes | Not tried: an overload of pushes would stop all reads |
| [A queue and an adaptive window](../docs/request-path.md#held-requests) per namespace and kind of request | Chosen |
| The same with 64 reads in flight instead of 256 | Rejected: ref listings that waited from the start of an outage took 11.7 s at the median, against 7.5 s without a window |
| Dropping the requests of disconnected clients | Not built: it needs a read from the socket, which would consume pipelined requests |

## An outage of 8 s

Single runs on 8 cores of a shared host, with the data in memory and an uncommitted driver around the benchmark's load generator.
One namespace had 2 of the cores, of which it used 1.5–1.8, and received 630 pushes, 2,800 ref listings and 700 fetches per second through two gateways.
Its three nodes were stopped for 8 s; then the leader was killed and the others continued. Like git, clients did not retry a 503.

**Two gateways did not reproduce the overload**: the old code recovered about as fast as the new. These runs therefore cut the leader's
read queues to a tenth, which gives the ratio of held requests to queue slots that 20 gateways have. Even then the old code recovered,
but more slowly. The new build also had other changes, the warm-up below among them.

| | Timer per request | Queue and window |
|---|---|---|
| Cores per gateway in the first 8 s after the outage (0.6 before it) | 1.5–1.6 | 0.8 |
| Push p50 / p99, started 0–4 s after the outage | 2,053 / 6,253 ms | 1,111 / 4,939 ms |
| 4–8 s after | 1,513 / 4,281 ms | 97 / 891 ms |
| 8–12 s after | 333 / 997 ms | 11 / 211 ms |
| Pushes refused, of about 7,500 in the 12 s from the start of the outage | 46% | 8% |
| Ref listings refused in those 12 s | 44% | 53% |

Reads pay for the pushes' priority. With the default queues, and clients that retried each 503 after 10 ms with a doubling delay, the version with
64 reads in flight was worse than the old code: pushes recovered after 20 s against 12 s, and those of the other namespace were as slow.
The gateways or the generator were probably busy with refusals. That case was not repeated with 256, and the run on many machines was not repeated.

## Leader failure

The same driver without the 2-core limit and without a drain: 1,000 pushes/s on the namespace, one ref listing per push.
A push includes its advertisement. Single runs unless two values are given.

| Build | SIGKILL: first acknowledgment; slowest push | SIGSTOP: first acknowledgment; slowest push |
|---|---|---|
| Timer per request | 0.14 s; 0.25 s | 2.51 s; 3.46 s |
| Window of 64 reads | 0.16, 0.17 s; 0.47, 0.43 s | 2.55 s; 3.72 s |
| Window of 256 reads | | 2.35 s; 4.27 s |
| The same with warm-up | | 2.37 s; 3.60 s |

The windows do not shorten a short outage, and may lengthen its slowest push: repositories take turns, so the busiest one finishes last.
After SIGSTOP the election ends at 2.2 s, and the rest is the backlog.

**Mistake:** the first SIGKILL run had a profiler attached, and its slowest push took 2.0 s. That looked like a reproduction. In its profile
the new leader spent 27% of its CPU time validating packs and 22% compiling.

**Warm-up** (commit `4078e8c`, reverted): each follower validated, advertised and fetched its first 12,000 pushes again, from memory. The
gain above is within the range of the builds without it, and followers used 0.44–0.48 cores meanwhile instead of 0.27–0.28.

`bench drain --fault` with 1,000 repositories at 800 pushes/s, with the warm-up, saturated 8 cores before the drain began. It had no client error or lost
write, and stalls of 1.8 s after SIGKILL (7.3 s while the killed node restarted) and 3.3 s after SIGSTOP. Since SIGKILL costs under 0.5 s
without a drain, the 1.2–1.9 s at peak probably comes from the drain's work beside the backlog. That is not confirmed, and the target remains missed.

## At peak, with a paced drain

`bench drain --seed 5 --fault source-leader-kill --fault-delay 15s` at 4,000 pushes/s on 30 cores. No run had a client error or lost a write.

| Commit | Push p99 before the drain | Stall after SIGKILL; after the restart | Result |
|---|---|---|---|
| `04ffb93`, beside other jobs | 154 ms | 2.3; 14.9 s | Invalid: 79,473 operations failed, presumably at the generator's limit of outstanding ones. The overload lasted for most of the drain |
| `b2e95a5` | 39 ms | 0.78; 0.46 s | Valid |
| `9102a9b` | 52 ms | 0.62; 0.62 s | Valid |

The target is therefore met only while the host has CPU time to spare.

## Silent leader failure

At 4,000 pushes/s, `--fault source-leader-stop` stalled writes for 3.1 s, and 5,534 of 112,792 pushes failed (`9102a9b`).
**Wrong guess:** that a gateway limit refused them. The run had no client error and no push slower than 15.1 s, so they were never sent:
the generator drops arrivals beyond 10,000 outstanding pushes. All namespaces share that limit, and 4,167 of those pushes were to the others.
The report now says so. The limit stays, because the backlog is real.

**Second wrong guess:** that requests keep waiting on the stopped leader. The multiplexed calls fail together after 2 s of silence, which frees
their window. In one traced run, both gateways used the new leader within 55 ms of its election, and the stall was still 3.2 s.
The other namespace's pushes took 8 ms at the median during the outage, and about 1 s before and after it: the drain saturates the cores, and
resumes together with the backlog.

Three alternating runs of each option, at `f8c60ba` with each operation logged: 8 cores of a busy host, data in memory, 2 namespaces,
500 repositories on the source, 400 pushes/s, SIGSTOP 2 s into the drain. No run had a failed push, a client error or a lost write.

| Option | Stall, s | Push p99, s | Drain time, s |
|---|---|---|---|
| Defaults | 4.25, 4.07, 3.07 | 5.3, 5.2, 4.4 | 19, 18, 17 |
| `log.leaderTimeout` and the RPC silence timeout at 1.5 s | 2.20, 2.63, 2.36 | 3.3, 4.4, 2.8 | 14, 17, 17 |
| `--concurrency 4` instead of 256 | 2.26, 2.38, 2.26 | 0.9, 0.7, 0.7 | 45, 47, 50 |

Neither became the default. The shorter timeouts were not tested for spurious elections under disk stalls, and the silence timeout applies to every call.
The lower concurrency makes the drain 2.6 times as long. The pacer forgets a latency after 1 s, so a drain resumes unpaced after an
election; holding it back there was not tried. The target remains missed, and the run at peak was not repeated.

**Split votes.** In the second run with the defaults, nothing was acknowledged for 3.1 s although the host was idle. That fits a split vote,
which costs an election timeout of 0.75–1.5 s (inferred: that run's node logs were not kept). Two followers whose pre-votes crossed granted each other's,
and both became candidates. The one with the lower node id now yields for that round. `ElectionTest` fails without the change; its gain was not measured.

## Losing one of two gateways at peak

`bench drain --fault gateway-kill` at `41f4429` overloaded the host, on which the run used 25 of 32 cores: 6,517 and 6,270 pushes were never sent in two runs.
The suspect was the new heap flags, which keep a gateway's heap small. With the previous flags, one run still had 1,577. With the new ones, the surviving
gateway paused for 1.6 s in a run of 70 s, without a full collection. Three runs do not exclude a contribution; the CPU time was not profiled.

## Recovery from twice the push capacity

`bench/overload.py` runs a cluster with one namespace on 4 cores, offers twice its capacity for 25 s, and then 0.6 times. It has recovered once no new push fails or takes over 2 s, and the guard is 5 s.
All runs were on a shared host at a load average of 50–130. The pairs ran at the same time.

| | 0.4.0, alone | 0.4.0; 0.3.0 | 0.4.0; 0.3.0 |
|---|---|---|---|
| Capacity, pushes/s | 4,600 | 3,475; 4,253 | 2,960; 3,087 |
| Completed during the overload, per second | 3,327 | 1,852; 1,880 | 2,879; 3,640 |
| Recovery, s | **8.8** | 2.0; 3.5 | 2.1; 0.6 |

The guard held in two of three runs. In the other, the throughput halved for 8 s around the end of the overload, because of a checkpoint or of the host.
The capacity of 0.4.0 was lower in both pairs, which this host cannot confirm.

**The recovery is the time to work off the gateway's queue, which is bounded by a count:** 7,168 requests for one namespace. That is 2 s of work here, but a whole hold timeout for a namespace of one core, or behind many gateways.
The guard therefore does not hold in general (extrapolated). Two ways to bound it by time were rejected:

| Option | Why not |
|---|---|
| Refuse advertisements once the queue has been slow for some seconds | Pushes that are now late after an outage or a stall would fail |
| Serve the newest request first | The oldest would reach their hold timeout, which they now avoid |

**Mistake:** the first client ignored `Connection: close`, which the gateway sends near its connection limit, and had more pushes outstanding than there are ports. That looked like a collapse to a tenth of the capacity.
