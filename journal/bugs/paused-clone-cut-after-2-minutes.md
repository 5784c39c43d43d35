# Storage ended a clone whose client paused for 2 minutes

**Found by** an independent test by a model.

**Symptom.** A client stopped reading for 130 s while a tag was pushed, and then failed with `early EOF`. The documented limit is 5 minutes.

**Cause.** A streamed read kept the RPC server's inactivity timeout of 2 minutes. The gateway repeated the read, which hid the disconnect only while the response was unchanged.

**Fix.** Reads, also those that another member forwards, have an inactivity timeout of 6 minutes, so the gateway's limit decides.

**Test.** `ReadServiceTest.responseOutlastsTheFiveMinutesThatAGatewayWaitsForAClient` reads the timeout of a served call, and fails without the fix. Only the original reproduction waits for it; that was run again.

**Cost.** A read whose gateway is frozen keeps its memory, and defers an old copy's deletion, for 4 minutes longer.
