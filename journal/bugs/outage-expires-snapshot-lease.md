# An outage of the directory expires the snapshot of a running export

**Open.** Nothing is lost: the export exits with status 1 and leaves no image.

**Symptom.** With `sweep.temporaryLease=12s`, the directory was killed for 11 s plus its start while `volume export` read its snapshot. The snapshot was purged when the directory returned,
and the export failed with NBD error 5. Its notice then says that the snapshot "remains until its lease expires", although it no longer exists. With the default, the outage must last 10 minutes.

**Cause.** The expiry is a wall-clock time, which passes while no renewal can commit. When the directory returns, `ExpiredForkPurger` races with the client's next renewal.
Its initial delay covers only an outage of the gateways. It also compares the expiry with its own clock, and its close is not conditional on the expiry, so a renewal after the listing has no effect.

**A fix.** A gateway purges a snapshot only after it has seen the same expiry for a whole lease of its monotonic clock, and starts again after a failed listing.

**Test.** `LostLeaseTest.clientHasAWholeLeaseToRenewAfterAnOutage` is expected to fail.
