# A trim waited behind a write that a full namespace held

**Found by** an independent test by a model.

**Symptom.** After one `ENOSPC`, a trim waited 18.7 s of the next write's hold timeout of 20 s. That write then failed, although the trim freed enough space.

**Cause.** Trims and data shared one queue. Held writes could occupy every sender, of which a slow batch leaves only one, or share a batch with the trim.

**Fix.** Trims of whole chunks, which need no space, have their own queue and senders in `WriteBatcher`. The session still sends overlapping batches one at a time.
A trim still waits for a held write that it overlaps, and cannot be read from a connection whose window is full of held writes.

**Test.** `NbdBatchingTest.trimCompletesWhileEverySenderHasAHeldWrite`.

**Cost.** A mix of trims and data takes more batches; not measured.
