# A sweep purged a restored repository before the recovered leader had marked it

**Found by** an independent test by a model.

**Symptom.** A forced recovery lost 20 restorations among 6,020 deleted repositories, and the directory was rebuilt. An immediate sweep purged 20 and 19 of them in two runs.

**Cause.** The leader commits [the marks](rebuild-purges-lost-restoration.md) one at a time, and accepted a `Purge` meanwhile. A mark keeps the version, so a `Purge` that was planned from the unmarked record also passed after it.

**Fix.** If the directory's hint may derive from the copy, the sweep sets `requires_no_recovery_mark`. The leader refuses such a `Purge` until its `SealCheck`, which follows every mark, and the state machine rejects it for a marked copy.

**Test.** `PurgeBeforeRecoveryMarkTest` and `RebuildPlannerTest.purgeLosesToARecoveryMarkThatFollowsItsDecision` fail without the fix.

**Cost.** One new field. Such purges wait until a recovered namespace serves clients.
