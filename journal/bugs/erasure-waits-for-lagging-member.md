# erasure-waits-for-lagging-member

**Found by** reading `LogRetention`.

**Symptom.** Purged or pruned content stays in the log segments and payloads of every member for as long as one member responds and lacks those entries, up to 16 times `log.retentionSize`.
A member that does not respond holds them only for `log.retentionTime`.

**Cause, and why it is open.** The entries that hold the content are the ones that this member needs after its state transfer. Discarding them makes it start again,
and a purge every few minutes would then keep a large namespace at two replicas for ever. Redundancy was ranked above the time of an erasure.
A fix needs a transfer that can continue from a later checkpoint, or entries whose content can be removed without changing their checksums.

**Test.** `RecoveryTest.erasureDoesNotWaitForAMemberThatMakesNoProgress` is expected to fail.
