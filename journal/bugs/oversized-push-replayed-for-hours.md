# A push that could not fit was replayed for its whole transfer allowance

**Found by** an independent test by a model.

**Symptom.** The gateway sent the push again and again, and each attempt filled the leader's disk.

**Cause.** ENOSPC arrived as an internal error, which is replayed, and the deleted temporary file let the early check pass again.

**Fix.** The leader counts the rest of the body. If both followers have space for it, it hands over and the push is replayed. Otherwise the refusal is
final and names the size, as it is if too few followers have space for the payload. A leader that is below its reserve anyway refuses replays before
their body, as before.

**Tests.** The three `DiskSpaceLimitTest.pushThatFits*` tests. They require the final refusal's message, since a timeout also ends a replayed push.
`pushThatFitsOnlyOnTheFollowersSucceeds` fails without the handover, and `pushThatFitsOnlyOnOneMemberIsRefusedAndFreesItsSpace` if the refusal is not
final.

**Cost.** A push is refused even if space would have been freed during its hold. The format and the protocol are unchanged.
