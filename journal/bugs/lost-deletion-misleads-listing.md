# A lost deletion or restoration left the listing wrong

**Found by** an independent test by a model, as a lead; reproduced with separate processes.

**Symptom.** After `node rebuild-group` from a survivor that lacked a `repo delete`, `repo list` showed a working repository as closed. One that lacked a `repo restore`
was listed as open, and answered 404. Sweeps changed and reported nothing. Neither was purged: `Purge` needs the namespace's own record to be closed, and the sweep needs the directory's too.

**Cause.** The directory ignores a `SetClosed` below the version that it has, and the namespace's version had gone back. So it also ignored later deletions and restorations.

**Fix.** A copy that is read after the directory's record, and is below its version, proves the loss. The hint is then sent with the directory's version: by the gateway after a delete or a restore,
and by the sweep for a lost deletion. No state machine or format changes.

The sweep only reports a lost restoration. Listing it as closed would start the purge of a resource that its owner has restored, so it stays listed as open until the owner repeats either command.

**Test.** Both cases of `LostDeletionTest` fail without the fix.

**Cost.** One more read of the copy when the directory has ignored a hint.
