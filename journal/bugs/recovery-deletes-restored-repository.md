# recovery-deletes-restored-repository

**Found by** an independent test by a model.

**Symptom.** A `repo restore` that the directory had not recorded left its `closed` hint set. `declare-lost` later recovered the
repository as deleted, reported only RECOVERED, and the sweep purged it.

**Cause.** `Recover` wrote the hint over the attribute of the copy, although the version of the copy proved it stale. After an
unrecorded delete, the same line revived a resource.

**Fix.** The move records the version of the hint, and the hint counts only if it is newer than the copy. Even then a later
restore may have been lost with the namespace. So a resource that is recovered as closed is reported as such, and is not purged
until it is closed again. Recording the intent of each restore in the directory was rejected here: a restore would then need the
directory.

**Test.** `LostNamespaceMoveTest.copyThatIsNewerThanTheHintDecidesWhetherItIsClosed` and
`resourceThatIsRecoveredAsDeletedIsNotPurged` fail without the fix. The original case passes.

**Cost.** New fields at feature level 3; below it, the hint is used as before. After a recovery, the operator must delete such
resources again to free their space.
