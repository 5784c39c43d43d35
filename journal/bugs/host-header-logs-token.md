# A token in a malformed header reached the gateway's log

**Found by** an independent test by a model.

**Symptom.** A request with `Host: git:TOKEN@localhost` made the gateway log the token.

**Cause.** Jetty's `HostPort` and `HttpParser` quote a client's malformed headers in warnings.

**Fix.** Those loggers report only errors. The client still gets 400 with the reason.

**Tests.** `TokenSafetyTest`.

**Cost.** The log no longer shows malformed requests.
