# new-bundle-chain-counts-as-older

**Found by** an independent test by a model. The fix of older-export-rewinds-refs caused the refusal.

**Symptom.** An import refused a newer, shorter chain of bundles as older, and let an older, longer one rewind refs.

**Cause.** The number of bundles orders only the versions of one chain.

**Fix.** Each bundle gets a `.time` file, and `repo unbundle` records the last one as a bare export does. Both formats read the clock before they fetch, so that a slow export does not count as newer.

**Test.** `BackupRestoreTest.newBundleChainIsNewerThanALongerOne`.

**Cost.** One more small file and its fsyncs for each bundle (not measured). Bundles of 0.2.0 have no time, so only their objects order them.
