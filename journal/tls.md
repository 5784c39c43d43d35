# TLS on blocking sockets

## Problem

Internal calls and NBD use blocking sockets, and three mechanisms depend on what a plain socket reports:

- A blocked writer treats keepalives that accumulate in its receive buffer as proof that the peer is alive.
- A timer ends a blocked write by closing the socket.
- A new NBD connection waits for every write that has reached the host on an older one.

The JDK's `SSLSocket.available()` counts only decrypted bytes. Substituting it would have timed out healthy peers,
and would have let an unread old write overwrite a newer acknowledged one after a reconnect.

## Options

| Option | Assessment |
|---|---|
| A TLS proxy beside each node | Hides the receive buffer in the same way, and a generic one cannot do NBD's STARTTLS. Not built |
| Own streams over `SSLEngine` | Exact counts and several records per system call, but handshake and key-update logic to maintain. Not built; the next step if bulk transfer is limited by system calls |
| `SSLSocket` layered on a retained TCP socket (chosen) | Only data passes through the TLS layer. Closing, timeouts and buffer counts use the TCP socket, and without TLS the two are one object |

For NBD, positions count ciphertext. The TLS layer reads through the existing counting stream, and the position of a
request is that count minus the plaintext still buffered from the current record. The barrier is therefore unchanged,
and its tests run both with and without TLS.

The challenge with the cluster secret still runs inside TLS, so a certificate from a shared corporate CA does not by
itself give access. Certificates are per host, not per node, because nodes trust each other fully. The JDK has no public
API to issue certificates; Bouncy Castle does only that.

## Cost

`bench drain` moved 726 resources (530 MiB) at 200 pushes/s on 8 reserved cores with a shared disk. Two runs without TLS took
18.5 and 21.1 s, and one between them with TLS took 26.4 s. Server CPU per push before the drain was 8.4 and 7.7 ms against 9.1 ms.
A second run with TLS was cut off by a time limit. The disk's contention makes the drain times weak evidence.

### Profile

One profile of 15 s covered the gateway and six storage nodes during `bench push --tls`, at 800 pushes/s with the data in memory.

| Share of their CPU time | Work | Decision |
|---|---|---|
| 4.8% | AES-GCM. The intrinsics are in use and take about a quarter of this; the rest is the JDK's work per record | Kept. Internal calls already use AES-128, and queued frames already share a record |
| 2.4% | `SSLSocket` reads a record's body with a second system call | Kept. A buffer below TLS would hide input from the counts above |
| Below 0.1% | Handshakes | The load generator reuses connections. Stock git needs a handshake per command, which no benchmark figure includes at scale |

## A restarted gateway under load

On many machines, a restarted gateway was saturated for 90 s. To reproduce that, a deployed gateway was pinned to one core and started. As soon
as `/readyz` succeeded, a warm driver offered it 1,500 ref listings/s, open-loop, through four `SmartHttpClient`s with the benchmark's retries.
A warm gateway used 33–62% of the core for that. The host was busy, so a core's speed varied by about a factor of two between runs.
*Recovered* means that no request took over 2 s and fewer than a quarter second's were outstanding, for 6 s.

The causes, from request counts and a profile:

1. **Cold code.** In its first 6 s the gateway answered at most 400 requests/s. The compiler competes with the threads that need it, and got a fifth of the core.
2. **Each waiting request opens a connection**, which costs a handshake. The gateway accepted all of them, up to its limit of 10,000.
3. **At that limit**, Jetty's `NetworkConnectionLimit` set the idle timeout of every connection whenever one was accepted or closed: 16% of the CPU time.
   The 10 s idle timeout then closed queued handshakes, whose clients reconnected (inferred from when the errors began).
4. **The load generator** adds to it. `shard drain` ignored `/readyz`, and its clients replace each connection after 20 s. It now probes `/readyz`.
   It is not the only cause: stock git would open even more connections.

Single runs of 30–34 s, unless recovered earlier:

| Change | Answered | Outstanding at the end | Failed attempts | Decision |
|---|---|---|---|---|
| None | 34% | 30,000, the driver's limit | 22,331 | |
| Close new connections above 256 queued handshakes; finish started handshakes first | 6% | 30,000 | 62,859 | Rejected |
| A: no idle timeout updates; finish started handshakes first | 72% | 14,213 | 0 | Updates once a second. With B the order does not matter |
| A, and close a connection whose handshake has queued for 2 s | 36% | 27,558 | 82,412 | Rejected |
| B: no idle timeout updates; stop accepting at 32 queued handshakes | 54% | 20,716 | 0 | Chosen |
| C: B, and less inlining, as in local clusters | 75% | 11,257 | 0 | Chosen |
| A, less inlining and `-Xms256m -Xmn64m` | 84% | 8,403 | 0 | |
| D: C and `-Xms256m -Xmn64m` | 91% | 3,836 | 0 | Rejected: with a warm-up, a larger initial heap made no clear difference |
| D with C1 only | 100% | Recovered after 30 s | 0 | Rejected: C1 lacks the AES and SHA intrinsics |
| D, and 500 connections to itself before `/readyz` succeeds | 100% | Recovered after 10 s | 0 | Warm-up chosen |

**Wrong guess:** that fast refusals would help. A refusal costs CPU time in a cold JVM too, and causes a retry, whereas waiting in the listen
backlog costs none. Stock git would not retry at all. The gain of B over A is within the noise; it was chosen because it bounds the queue.
Warm-ups of 1,000 and 1,500 connections, or with 40 requests on each instead of 9, recovered no sooner (14–20 s). The git and RPC code stays cold.

Three alternating runs with and without the chosen changes:

| | Defaults | A build without the warm-up, the bound on handshakes and the compiler options |
|---|---|---|
| From the start until `/readyz` | 15–16 s | 4–7 s |
| From then until the backlog had cleared | 18–26 s | Not within 30 s; 19,000–26,000 requests were waiting |
| Failed attempts | 0 | About 18,000 |
| Slowest request | 14–21 s | At least 30 s |

The costs are a later
`/readyz`, also in `cluster up --tls`, and less inlining in all deployed nodes, whose effect on a warm node was not measured here.
Higher rates still recover slowly, in single runs:

| Cores; requests/s | Before | After |
|---|---|---|
| 1; 2,500 | 30,000 outstanding after 47 s; 32,797 failed attempts | 2,183 outstanding after 50 s, and falling; no failed attempt |
| 2; 3,000 | 33% answered in 30 s; 13,002 failed attempts | 90% answered; 8,869 outstanding, and falling; **12,464 failed attempts**, probably at the connection limit |

## Terminated handshakes at the connection limit

Fresh gateways that were offered 4,000 pushes/s reached 9,568 of 10,000 connections and terminated thousands of handshakes. To reproduce that, a gateway
got one core and 4,000 file descriptors, so 2,000 connections. From `/readyz` on, it was offered 2,500 operations/s for 15 s, open-loop, which exceeds its capacity.
An operation was two ref listings on pooled connections, without retries. The driver skipped operations above 18,000 outstanding. There were two causes:

1. **The 10 s idle timeout near the limit also closed handshakes that waited in the gateway's own queue.** The acceptor can take many connections
   before their handshakes are queued, so the bound on that queue does not prevent the wait. A connection with a queued task now ignores the timeout.
2. **At the limit, idle persistent connections held every slot.** The gateway answered nothing for about 15 s at a time, while the listen backlog
   overflowed and the kernel reset connections. Near the limit, responses now carry `Connection: close`.

Three alternating runs on a busy host. The two changes were measured only together.

| | Before | After |
|---|---|---|
| Terminated handshakes | 886, 0, 463 | 0, 0, 0 |
| Reset handshakes and connect timeouts (120 s) | 4,056, 4,218, 4,169 | 0, 0, 0 |
| End of stream on an established connection | 0, 0, 7 | 0, 120, 66 |
| Completed, of 37,500 | 27,093, 30,641, 32,861 | 37,500, 35,185, 34,948 |
| Time until the last operation ended | 144, 142, 142 s | 44, 47, 44 s |

The remaining errors were on reused connections, probably ones that the idle timeout had closed: the driver does not check them before use.

Single runs on two cores, with a limit of 10,000:

| Load | Result |
|---|---|
| 4,000/s for 20 s, pooled | No failed handshake, before or after. `gateway.maxRequests` refused 4,688 before and 869 after; the driver skipped 5,954 and 21,813; the last ended after 73 and 40 s |
| 500/s for 20 s, a connection for each as with stock git; after | No error; the slowest took 0.5 s |
| 1,500/s for 15 s, the same | No error; the slowest took 15 s |

**Failed: BoringSSL through Conscrypt 2.9.0.** Handshakes were 63% of a cold gateway's Java samples, so a native implementation looked like the cure. But it opens
a pipe for each connection. The gateway ran out of file descriptors and had completed 2,040 operations after 150 s. The code was not kept.
The cost of a handshake therefore still limits a cold gateway to about 500 new connections a second for each core.
