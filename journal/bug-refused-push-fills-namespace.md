# A refused push left its pack behind and blocked the namespace

**Found by** an independent test by a model.

**Symptom.** After one refused push, two members were below their reserve, and the namespace refused every write.

**Cause.** An attempt that ended without an entry only released its payloads. They were deleted after five minutes and a further log entry, which a
full namespace never wrote.

**Fix.** A write records whether it was ever proposed. If not, its payloads are deleted when the attempt ends, whatever ended it.

**Tests.** `DiskSpaceLimitTest.pushThatFitsOnNoMemberIsRefusedAndFreesItsSpace` and `pushThatFitsOnlyOnOneMemberIsRefusedAndFreesItsSpace`,
`PayloadStoreTest`.

**Cost.** None known. After a crash, or a proposal with an unknown outcome, a payload still waits for five minutes and one further entry.
