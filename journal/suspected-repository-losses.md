# Two suspected losses in a repository's store

A model's review suspected both. Neither exists.

**A rebase checks only reachable objects.** It would then leave out a damaged pack with an unreachable commit and keep that commit's child, to which a later
push could point a ref. `RestoreTest.rebaseFailsIfAnUnreachableCommitWouldLoseItsParent` builds that state, and the unchanged rebase refuses it:
`ConnectivityCheck` follows the links of every object in the added packs, not only those from the refs.

**A failed fsync in a later flush lets `AppliedState` delete newer packs.** That needs a node that continues, or a restart that trusts the page cache.
[Every failed fsync halts the node](bugs/merge-fsync-failure-ignored.md), and [an open makes an unmarked record durable](bugs/failed-fsync-trusted-after-restart.md) before any pack is deleted.
After another failure of a commit, `Flusher` deletes no unlisted pack until a later commit has succeeded. This was checked by reading and with `PageCacheRecoveryTest` and `CrashRecoveryTest`; no further disk fault was injected.
