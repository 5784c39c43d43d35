# A stopping gateway refused a push on an idle connection

**Found by** an independent test by a model.

**Symptom.** Git read the advertisement, spent some seconds in a hook, and got 503 for its push from a gateway that was waiting for another request to
finish. Git does not retry that.

**Cause.** After the shutdown delay, Jetty's graceful handler refused every new request, while idle connections stayed open until the last request had
ended.

**Fix.** The gateway closes the connections that are between two requests, so that their clients reconnect elsewhere, and serves any request that
still arrives while it waits.

**Tests.** `ListenerShutdownTest`.

**Cost.** None.
