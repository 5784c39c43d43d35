# refused-write-disables-barrier

**Found by** an independent test by a model.

**Symptom.** After one refused write, a reconnect read stale data instead of waiting for delivered writes, and a stalled client
was never disconnected.

**Cause.** The payload was skipped, and the stream that counts received bytes counted only reads. Its count then trailed the
position of every later request, and it did not notice a client that stalled inside the skip.

**Fix.** That stream skips by reading. The handshake no longer needs its own way around the skip.

**Test.** `NbdFencingTest.reconnectWaitsForAWriteThatFollowsARefusedOne` fails without the fix. The original case passes.

**Cost.** None.
