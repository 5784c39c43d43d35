# slow-reads-stall-move

**Found by** an independent test by a model. It was a regression of [the detection of hung reads](hung-follower-stops-all-sweeps.md), and was never released.

**Symptom.** Each read of one pack took 15 s on all three members of the source. The move was still COPYING after 150 s.

**Cause.** Only the member that is reading looks stalled, so it isolated itself and ended the call before the read returned. The retry did the same on the next member.

**Fix.** A member doubles its timeout for reads after each such isolation, until an hour passes without a stall. The timeout for syncs is unchanged.

**Test.** `HungDataReadTest.readTimeoutDoublesAfterAnIsolation`.

**Cost.** A member whose reads stall repeatedly is isolated later each time.
