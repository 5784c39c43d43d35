# A suffix of a finalized name was taken for that name

**Found by.** A model that tested the preceding fixes on separate processes.

**How it showed.** A source that was finalized as `acme/web` was reported as FINALIZED under `web`.

**Cause.** The fix of `finalized-source-recreates-repository` compared the end of the recorded URL.

**Fix.** The final step records the name. For a source that 0.2.0 finalized, the URL's whole path must match.

**Test.** `SourceIdentityTest.createsNoSecondDestinationForAFinalizedSource`.

**Cost.** One more durable file inside the write block (not measured).
