# One unreadable directory stopped the whole import

**Found by.** An independent test by a model, on separate processes.

**How it showed.** With an unreadable `lost+found` below the path, nothing was imported.

**Cause.** The search threw on a denied listing. It also skipped silently a directory whose `stat` failed, and a dangling `*.git` link.

**Fix.** The search names each such directory and continues. Unless it is `lost+found` or a denied directory inside a repository, it is listed as a source that fails, so the exit status is 1. A name map skips it like any unlisted source.

**Test.** `RepositoryImportTest.reportsAnUnreadableDirectoryAndImportsTheOthers`, in which the error is ELOOP, because permissions do not restrict root.

**Cost.** None.
