# Multiplexed calls and a nonblocking gateway

## Problem

On 8 cores of a busy host, with 2 namespaces and 1 gateway, `bench push` collapsed at 1,000 pushes/s with their reads:
the median push took 7.4 s, and 653 of 15,246 failed. The profile showed costs that grow with the backlog:

- Each waiting call had its own connection and storage thread: 2,600 threads in six nodes.
- A chunked push reserved 1 MiB of spool memory, so beyond 1,000 waiting pushes each created a file (10% of the gateway's CPU).
- Heaps grew, and page faults took 11–26% of each role's CPU ([jvm-flags.md](jvm-flags.md)).

Without a backlog the profile was flat. The two kernel functions that switch and wake threads had 22% of the gateway's
samples, and it made 5 context switches per HTTP request.

## Options

| Option | Decision |
|---|---|
| Multiplex behind the blocking API | Not built: it bounds connections, but keeps two hand-offs to virtual threads per request |
| Run virtual threads on the selector thread | Not built: a custom scheduler needs JDK internals, and a spool write would block the selector |
| One event loop for HTTP and RPC, without Jetty | Not built: it saves one more wake-up and replaces TLS, parsing and graceful shutdown |
| Callbacks for the first attempt of a small request; a virtual thread for everything else | Chosen. The replay rules stay in one class, and the storage handlers are unchanged |
| Virtual threads for storage handlers | Not built: pack validation can hold a carrier for seconds |
| Multiplex bulk streams too | Not built: it needs flow control per call, which a dedicated connection gets from TCP |

## Each change

Single consecutive runs of that 8-core cluster at 1,000 pushes, 1,000 listings and 100 fetches per second. Other jobs
shared the host's caches and disk, so context switches are more reliable than CPU time, and both more than latency.

| Change | Gateway: cores, switches/s | Storage: cores, threads | Generator, cores | Push p50 / p99, ms |
|---|---|---|---|---|
| None | 2.00, 8,200 (saturated) | 3.35, 2,921 | 1.71 | 7,393 / 17,891 |
| Fixed young generation, huge pages, incremental spool reservation, no `Expect: 100-continue` from the generator | 1.31, 16,700 | 3.81, 1,821 | 1.00 | 21 / 181 |
| Multiplexed calls, nonblocking gateway, batched reads, cached token signatures | 0.77, 7,100 | 3.41, 650 | 0.91 | 7.6 / 88 |

The parts of a row were not run separately, except that the heap flags, with a generator limited to the first-tier
compiler, already ended the collapse (85 / 540 ms). Token verification had been 3% of the gateway's samples, and name validation 2%.

Three timers share wake-ups: the gateway's selector (0.5 ms), the leader's read batches (1 ms) and the generator's arrivals
(1 ms). They were switched together, on a dedicated 32-vCPU machine whose host was contended, at 4,000 pushes/s with reads:

| Timers | Gateways | Storage | Generator | Push p50 / p99, ms | vCPU wait per run, s |
|---|---|---|---|---|---|
| Off | 3.1 cores | 9.1 | 3.5 | 19 / 195 | 263 |
| On | 2.7 | 9.1 | 3.0 | 5.1 / 44 | 204 |
| Off | 3.0 | 10.3 | 3.3 | 8.8 / 82 | 139 |

At 8,000 pushes/s without other reads, they showed no gain: 4.6 / 52 ms and 1.69 ms of server CPU per push when off (51 s
of vCPU wait), and 28 / 761 ms and 1.90 ms when on (148 s). The host's contention is larger than their effect.

## Overload

| Offered, with as many listings and a tenth as many fetches | Acknowledged pushes/s | Server CPU per push | Client errors, lost writes |
|---|---|---|---|
| 12,000 pushes/s on 32 vCPUs | 11,000 | 1.62 ms (2.98 ms at 4,000/s) | 0, 0 |
| 8,000 pushes/s on 8 cores | 1,700, and 5,200 listings/s | 2.67 ms | 0, 0 |
| 4,000 pushes/s on 8 cores, `gateway.maxRequests` 512 | 2,950, and every listing and fetch | 1.80 ms | 154,454 (each one sampled was a 503 to an advertisement), 0 |

The cost per push now falls as load rises. In the first two runs the generator's limit of 10,000 outstanding operations dropped the
excess before the gateway's limits did. In the second run, the generator's
check of fetched packs failed for six repositories inside JGit's in-memory repository, which it no longer uses.

**Wrong guess:** that fetches were too few to need a bound. With 1,000 fetches/s on one leader with TLS, the build before
multiplexing reached 6,700 threads and lost its leader, and the first multiplexed build still gave each fetch a
connection. Incremental fetches are now multiplexed, and streamed calls are limited per gateway and node.

**Wrong guess:** that advertisements needed a cache. Rendering them is below 1% of the storage nodes' CPU time.

## What remains

A gateway spends about 0.2 ms per HTTP request at 4,000 pushes/s and 0.12 ms at 12,000. About half is system calls and
wake-ups, and most of the rest is Jetty's parser and state machine. The standard traffic takes 15 cores, against a goal of 12.

Held requests find a new leader by retrying, at most 100 ms apart. With a drain saturating 8 cores, a leader's SIGKILL stalled writes
for 1.9–3.4 s in three runs. In the one whose logs were read, the election took 0.26 s, and the other namespace's p99 was 1.8 s too.

## The bounds in 0.4.0

| Requests | Bound | For one repository |
|---|---|---|
| Multiplexed pushes, their advertisements, and other reads, from one gateway to one namespace | 256 each | 64 |
| Streamed pushes, and streamed reads, that await a namespace's response | 64 each | 32 |
| Multiplexed writes on a storage node | 512 running; 8,192 queued | 64; a quarter |
| Validations of pushes of 4 MiB or more on a storage node | One per two cores for each size class (below 64 MiB, 1 GiB, 16 GiB), in the order of arrival. Git receives keepalives meanwhile | The same |
| Multiplexed reads on a storage node | Two per core running; 4,096 queued | Half; a quarter |
