# reftable-import-fails-under-pushes

**Found by** an independent test by a model.

**Symptom.** The import of a reftable source that received pushes often failed with `no such file or directory`.

**Cause.** Git compacts the tables after almost every write, and the importer opened them one by one from an earlier list.

**Fix.** It opens all tables first, and rereads the list if one is missing. A table that is missing from an unchanged list still fails the repository.

**Test.** `StoredRefsTest`.

**Cost.** None.
