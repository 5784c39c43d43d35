# A name map missed a wiki below a symbolic link

**Found by.** An independent test by a model, on separate processes.

**How it showed.** A listed project below a linked shard was finalized with exit status 0, and its wiki was not imported.

**Cause.** Wiki and design repositories came only from the search, which follows no link.

**Fix.** `NameMap` looks beside each listed project for those that the search has not found. `.git` is now optional below a link too.

**Test.** `RepositoryImportTest.nameMapFindsCompanionsBelowASymbolicLink`.

**Cost.** Up to six `stat` calls for each entry and search (not measured).
