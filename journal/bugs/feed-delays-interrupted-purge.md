# feed-delays-interrupted-purge

**Found by** the developers, who had documented it.

**Symptom.** If a sweep failed between `Purge` and its record in the directory, and the namespace then restarted or purged 4,096
others, a consumer that had not yet read the deletion was told nothing until the next sweep.

**Cause.** A namespace lists a purged copy only from memory, and the directory's change stream named the repository only once the
purge was recorded.

**Fix.** The sweep adds a repository to the change stream before it sends `Purge`. A consumer normally sees that as a repeated
`DELETED`, and otherwise as a `ROUTED` whose name leads nowhere. Storing the purged copies in the checkpoint was rejected: a
namespace never learns when it may forget one, so a bound would remain.

**Test.** `SweepProcedureTest.theChangeStreamNamesARepositoryBeforeItsPurge`.

**Cost.** One more directory entry, and one more of its 1,000,000 retained changes, for each purged repository. It needs feature
level 3.
