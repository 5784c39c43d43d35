# erased-member-reported-ready

**Found by** an independent test by a model.

**Symptom.** An erased member that had fetched a tenth of its copies was ready in `namespace show` and the metrics, and counted as
a replica. No alert fired, and creates were accepted.

**Cause.** Those used the readiness of the member's log. Only `node list` asked whether it votes.

**Fix.** A learner with a repair backlog is not ready and no replica (`Redundancy.isReadyMember`).

**Test.** `RedundancyCountTest`.

**Cost.** None. The former disk of an erased member stays a voter until the promotion, so it still counts as a replica, like
a member that is down; the alert for a member that is not ready covers it.
