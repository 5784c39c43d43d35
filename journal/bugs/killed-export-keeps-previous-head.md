# killed-export-keeps-previous-head

**Found by** a model's review; it was a documented limit.

**Symptom.** After a kill between two replacements, a bare export had the new refs and the previous HEAD, a version that never existed.

**Cause.** Git stores the refs and HEAD in two files.

**Fix.** `RefSwitch` makes both files symbolic links through one link, replaces that link, and makes them regular files again. Git accepts a link at HEAD
only if it starts with `refs/`, and follows it if the target is not a ref name, so the target starts with `refs/..`. An exchange of directories was rejected, because NFS lacks it.

Without symbolic links, no operation changes two files at once, so that case remains. Removing HEAD meanwhile would turn the stale HEAD into an export that stock git cannot open.
There, `PendingHead` records the new HEAD with the hash of its refs; a restore reads it, and the next export applies it.

**Failed attempt.** By hand, with git 2.39: a `commondir` file selected one of two directories with a version's refs, and HEAD named a symbolic ref in it, so one rename switched both. But `git for-each-ref` then listed that
additional ref, which no version has, and a local `git clone --mirror` failed on the directory's relative alternates. With a name that git does not list (`refs/switch/.HEAD`, `refs/../SWITCH_HEAD`), HEAD did not resolve.

**Test.** `RefSwitchTest`, whose case without symbolic links is expected to fail, and `BackupRestoreTest.restoresTheHeadOfAnExportThatWasInterruptedBeforeWritingIt`.

**Cost.** When the default branch changes, the refs are written four times instead of once (not measured).
