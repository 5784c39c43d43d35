# An import of a large reftable changed ref names

**Found by.** An independent test by a model, on separate processes.

**How it showed.** `refs/tags/café` was stored in Latin-1, with exit status 0.

**Cause.** JGit decodes names that are not UTF-8 as Latin-1, and the importer told the two apart by a lookup, which misses refs in some large tables.

**Fix.** `ReftableRefs` reads the ref blocks itself and keeps names as bytes. A repeated import corrects the names.

**Test.** `RepositoryImportTest.importsAUtf8NameFromALargeReftable`.

**Cost.** Each table is read into memory whole.
