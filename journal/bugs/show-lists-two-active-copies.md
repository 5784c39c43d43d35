# `repo show` listed two active copies

**Found by** an independent test by a model.

**Symptom.** During a move, the source and the destination both showed as ACTIVE.

**Cause.** The source was read before its seal, and the destination after its activation.

**Fix.** The copies are read from the highest epoch down. Once a destination is active, its source is already sealed.

**Tests.** `CopyInspectorTest`.

**Cost.** None.
