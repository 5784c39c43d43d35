# A shallow clone received a delta against itself

**Found by** an independent test by a model.

**Symptom.** `git clone --depth=1` of an intact repository failed on every attempt with `delta base offset is out of bound`.

**Cause.** `DeltaRebaser` records an entry under a 27-bit tag of each omitted ancestor. If two ancestors of one chain had the same tag, it returned the entry as its own base.

**Fix.** A slot that names the current entry is no match. Any other slot names a written entry, against which a new delta is computed, so the tag is only a hint.

**Failed attempt.** Exact keys doubled the table, and six stalled readers no longer fitted the pool of `WorkingMemoryTest`.

**Test.** `PackWriterTest.deltaWhoseOmittedAncestorsHaveEqualHashesIsWrittenWhole`. **Cost.** None.
