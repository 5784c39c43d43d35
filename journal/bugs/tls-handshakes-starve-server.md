# Repeated TLS handshakes starve a slow server

**Found by** a [fleet run](../fleet-faults.md) with one core for each directory member, in which the cluster never started.

**Reproduction.** One process with 180 clients sent two calls a second from each, with a timeout of 3 s, to a cold TLS server on one shared core that was stopped for part of each 100 ms.
The host's load average was between 45 and 90 on 32 cores, so the server's share varied; each row is one run.

| Clients | Server runs for | Calls that succeeded, of 1,800 in each 5 s |
|---|---|---|
| Unchanged | 50% | All, from the 20th second |
| Unchanged | 15% | About 55, with no rise in 60 s |
| After a timeout, one background handshake of up to 10 s replaces all others | 15% | None in 60 s |
| After a timeout, one handshake at a time with a random backoff that grows to 8 s | 15% | None until the last 5 s, then 37 |

**Cause.** The server divides its time among all handshakes, each client abandons its own after 2 s of silence, and the next call starts another.

**Fix.** A handshake runs apart from the call that needs it (`TlsHandshakes`). The call still fails after 2 s of silence, but the handshake continues for 10 s, and the next call takes it over.
While one has taken over 500 ms, no other one with that server starts. A longer backoff would instead delay the recovery from every pause of a peer.

Measured with 213 clients at three calls a second, and a cold server that ran for 30% of one core; one run each, side by side:

| Clients | Calls that succeeded in each 5 s, % |
|---|---|
| 0.3.0 | 0, 0, 0, 0, 0, 0, 0, 0 |
| Handshakes outlive their calls | 22, 14, 16, 15, 15, 15, 17, 56 |
| And none starts beside a slow one | 41, 36, 39, 44, 54, 68, 82, 95 |

The recovery still takes 40 s, probably because each concurrent call needs a connection, and one that times out closes its own. A prototype with one multiplexed connection per client served all calls after 30 s.
That was not built for the directory: a client learns from its first response whether the directory supports it, which is too late in a cold start.

**Failed attempt on the server.** With two handshakes admitted at a time, the test below passed. But two connections that sent nothing held both permits,
and a call to an idle server then timed out, so anyone without credentials could stop a node. Releasing the permit around every read of the TLS layer was not built.

**Test.** `MutualTlsTest.slowServerServesEveryClient`. Its server simulates one core on which a handshake takes 250 ms. Before the fix it served one client alone,
and in one run 1 of 24 clients with eight attempts each. The test that it replaces only required a backoff, which the table shows to be no remedy.
