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

**Why it is open.** Neither change helped, and a longer backoff would delay the recovery from every pause of a peer. Give a directory member four cores in a large cluster.

**Failed attempt on the server.** With two handshakes admitted at a time, the test below passed. But two connections that sent nothing held both permits,
and a call to an idle server then timed out, so anyone without credentials could stop a node. Releasing the permit around every read of the TLS layer was not built.

**Test.** `MutualTlsTest.slowServerServesEveryClient` is expected to fail. Its server simulates one core on which a handshake takes 250 ms. It serves one client alone,
and in one run served 1 of 24 clients with eight attempts each. The test that it replaces only required a backoff, which the table shows to be no remedy.
