# rebuild-forgets-release

**Found by** a model, while it designed the [directory's backup](../directory-backup.md#open-moves).

**Symptom.** After `directory rebuild`, a released move was held again, and a cancelled one continued and could switch.

**Cause.** Only the directory recorded the two requests.

**Fix.** The backup in the namespaces lists the open moves that an operator has released or cancelled, and the directory updates it in
the available namespaces before it answers. A rebuild applies the lists. An entry in the move's own namespaces was rejected: they may
be the reason for the cancellation. The request is not refused if no namespace is available, so it is lost if the directory is erased
before one returns.

**Test.** `BackupServiceTest.releaseAndCancellationSurviveTwoErasures`, which replaces the expected failure in `RebuildPlannerTest`.

**Cost.** A release or cancellation writes one entry in every namespace, and another when the move ends. It waits up to 5 s for a
namespace that has just become silent: beside a frozen one, a release and a cancellation took 5.0 s each, and a release 20 s after the freeze took 0.04 s.
That wait stays, because answering after the first namespace would lose a request if that one is lost with the directory. New fields at feature level 3.
