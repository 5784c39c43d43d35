# The padding of a volume's data file was imported, and edits in it were dropped

**Found by** an independent test by a model, as a lead.

**Symptom.** For a volume of 8,704 bytes, `volume import` of a replica's `data` created one of 12,288. An edit of an old copy at offset 10,000 made the move DIVERGED, but `move resolve --save` deleted it unsaved.

**Cause.** `data` is padded to a multiple of 4 KiB. The import took the file's size, and the save took the volume's.

**Fix.** Both include the padding only if it is not all zeros. The import takes the volume's size from a valid `state` file beside `data`.

**Test.** `PaddedReplicaTest`; one case of each fails without the fix.

**Cost.** None.
