# repair-fills-disk-with-saved-chunks

**Found by** an independent test by a model.

**Symptom.** One member's `hashes` and `sums` of a 600 MiB volume were zeroed. Its repair saved 507 MiB, left the disk critical,
and did not finish. Version 0.2.0 repairs it.

**Cause.** A regression of [saving unexpected chunks](bug-volume-repair-overwrites-foreign-blocks.md). The space is checked for
one chunk at a time, and hashes that are themselves damaged make every chunk look modified.

**Fix.** None yet, and none was tried. The earlier fix stays, because the bug that it fixed destroyed data. The plan is to save
only chunks that the repair replaces with other bytes, and nothing unless they fit above the reserve.

**Test.** The known-issue script of this name, which is expected to fail.

**Cost.** None.
