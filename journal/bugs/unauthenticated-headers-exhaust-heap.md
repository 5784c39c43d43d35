# Unfinished request heads exhausted a gateway's heap

**Found by** an independent test by a model.

**Symptom.** 7,000 connections without a token, each with 1,600 short header fields, ended a gateway with a heap of 1 GiB. A silent connection also
kept its socket for two idle timeouts.

**Cause.** The connection limit assumed 16 KiB for each connection. Jetty keeps objects for each field, over 200 KiB for such a head, and nothing
counted them.

**Fix.** Each socket charges an estimate of what Jetty retains to the new pool `http_connections`: a base for plain or TLS, a handshake, the
unfinished head as the parser counts it (so a pipelined one too), and its largest complete head. Past the pool's limit, the gateway closes the
connections whose latest request began first, but none with an authenticated request of an ordinary head. A connection without a request closes at its
first idle timeout.

**Tests.** `ConnectionMemoryTest`. The single idle timeout has no test.

**Cost.** Idle connections may be closed earlier, under TLS from about one per 90 KiB of heap. One pass over the header fields per request; not
measured. The code reads the parser of Jetty's internal `HttpConnection`.
