# A member in a state transfer was listed as ready

**Found by** an independent test by a model, as a lead.

**Symptom.** A follower was cut off until the leader had truncated its log. During the following state transfer, `node list` showed it as ready.
An operator who then restarts another member leaves the group without a majority that can acknowledge entries.

**Cause.** Readiness meant only that the member had caught up once since its start.

**Fix.** A follower that needs or runs a state transfer reports the phase CATCHING_UP, and is not ready in its storage report. Its background tasks continue, because they may have to free space for the transfer.

**Test.** `StateTransferReadinessTest`, with real processes; it failed without the fix.

**Cost.** None.
