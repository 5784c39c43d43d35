# A small read that falls back to a stream has only the rest of its hold

**Suspected by** a review of the code by a model, as a cost of [delete-held-40-seconds](delete-held-40-seconds.md). It did not reproduce as a broken promise.

**Attempt.** With `gateway.holdTimeout=5s`, the leader of three members computed each ref advertisement for 9 s (the failpoint `storage.read`).
With 1, 8 and 30 concurrent requests, each timed out as a multiplexed call and succeeded as a stream, because the hold does not limit a stream that has begun.
Of 100 requests to one repository, 32 succeeded, which is its limit of streams. The others waited in the gateway's queue and got 503 after 4 to 6 s,
as a held request should. Nothing was changed.
