# finalize-fails-with-foreign-group

**Found by** a model that ran the final step as a user other than root.

**Symptom.** `--finalize` failed with `Operation not permitted` if the source's owner was not in its group, as after `chown -R git`.

**Cause.** The importer gave its directories the source's group, which only a member may do.

**Fix.** The owner copies the group only if that group can write, and so may have to remove an expired block, or needs it to read a directory outside the source (finalize-locks-out-hook-group).

**Test.** `FenceHooksTest.copiesOnlyAGroupThatCanWrite`. The original case passes.

**Cost.** None.
