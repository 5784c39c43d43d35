# spooled-clone-below-low-speed-limit

**Found by** an independent test by a model.

**Symptom.** By reading; not reproduced with git. While the gateway spooled a pack, its client received 5 bytes a second, so git
with `http.lowSpeedLimit=1000` would abort a clone whose spooling outlasts `http.lowSpeedTime`. It was a regression of [the
spool](clone-not-resumed.md).

**Cause.** One empty side-band packet per interval.

**Fix.** The gateway sends 800 of them, 4,000 bytes. A higher limit can still end such a clone, as it can one that waits for
memory on storage.

**Test.** `ResumableReadTest.sendsKeepalivesWhileAPackIsSpooled`.

**Cost.** 4,000 bytes a second for each response that takes over a second to spool.
