# A follower hung on a silent gateway

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After a gateway stopped answering during a git request, nothing was mirrored or printed.

**Cause.** Git requests had a read timeout of 24 hours, and an upload had none.

**Fix.** Reading refs, the import record or a name times out after 90 s. A push times out after 6 minutes in one write, or that long plus 1 s for each 256 KiB without a response. The next request selects a gateway again.

**Test.** `RemoteRepositoryTest`.
Without the read timeout, and likewise without the push timeout, it hangs; both runs were stopped after 30 s. It takes 8 s with both.

**Cost.** A push that storage checks more slowly than that fails, and a repeat learns whether it applied.
