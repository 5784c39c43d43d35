# A symbolic link to a source made the final step fail for ever

**Found by.** An independent test by a model, on separate processes.

**How it showed.** With `old-web.git -> web.git`, both names were imported, and `--finalize` failed for one of them in every run.

**Cause.** Nothing compared the real paths of the sources.

**Fix.** Of several sources with one real path, one is imported and the others are skipped with a warning. The name that is already finalized wins, and otherwise the directory wins over a link.

**Test.** `RepositoryImportTest.skipsASymbolicLinkToAnotherSource`.

**Cost.** One `realpath` call for each source and search (not measured).
