# drain-stays-with-cut-off-coordinator

**Found by** an independent test by a model.

**Symptom.** With two coordinators that each lacked some namespaces, a drain went to the one that could not reach its only
destination.

**Cause.** A gap in [the takeover](cut-off-coordinator-keeps-moves.md): a drain's owner depended only on its source.

**Fix.** It depends on the requested destinations too, and its moves follow it.

**Test.** `WorkOwnershipTest`.

**Cost.** None.
