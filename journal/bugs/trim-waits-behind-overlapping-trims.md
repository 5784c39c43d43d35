# A trim waited behind trims that overlap a held write

**Found by** an independent test by a model.

**Symptom.** On a full namespace, a trim that overlapped nothing waited 4.9 s of a hold timeout of 6 s.

**Cause.** A trim that overlapped a held write kept its sender and the other trims of its batch while it waited. Later trims that overlapped it waited too.

**Fix.** If a batch of trims overlaps a write in flight, it releases its sender, and each trim is sent alone. Trims do not wait for each other, because they write the same zeros.
Only a trim that itself overlaps a held write still waits.

**Failed attempt.** Exempting slow trims from the reduction of senders left the wait for a shared batch, or for all eight senders. That exemption is removed.

**Tests.** `NbdBatchingTest.trimCompletesWhileEverySenderHasAnOverlappingTrim`, `trimCompletesWhileItOverlapsOnlyWaitingTrims` and `trimCompletesWhileSmallTrimsOfItsQueueWait`.
The first occupies as many senders as any limit allows, so it replaces the exemption's test, which needed a wait of 1.5 s.

**Cost.** Such a batch takes one call for each of its trims; not measured.
