# finalize-locks-out-hook-group

**Found by** an independent test by a model. The fix of finalize-fails-with-foreign-group caused it.

**Symptom.** After `--finalize` of one source, every other repository of a shared hooks directory with mode 0750 refused the pushes of its group.

**Cause.** The directory of the moved hooks got the group only if that group could write, but reading suffices to run a hook.

**Fix.** A directory beside the hooks gets their group whenever it has a permission that others lack, and their ACL. If the importer may not assign it, the final step refuses before it moves a hook.
A repeat sets the access again, which it skipped for an existing directory. Inside the source or the hooks directory, which keeps other users out, the bits for others serve a group that only reads.

**Test.** `FenceHooksTest.groupThatOnlyReadsKeepsItsAccess` and `repeatCompletesTheDirectoryOfAnInterruptedInstallation`.

**Cost.** The owner of such a hooks directory must be in its group, or run the final step as root.
