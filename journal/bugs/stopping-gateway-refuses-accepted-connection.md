# stopping-gateway-refuses-accepted-connection

**Found by** an independent test by a model.

**Symptom.** A gateway that accepted a connection at the end of `gateway.shutdownDelay` answered its first request with 503, which
fails a push.

**Cause.** The shutdown waited only for requests in progress.

**Fix.** It also waits for the first request of each connection that is under 5 s old. The bound keeps a silent connection from
delaying every shutdown by the whole timeout.

**Test.** `ListenerShutdownTest.servesTheFirstRequestOfAConnectionThatItHasAccepted`. The original case passes.

**Cost.** A shutdown can take up to 5 s longer, within `gateway.shutdownTimeout`.
