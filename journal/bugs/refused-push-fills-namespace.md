# A refused push left its pack behind and blocked the namespace

**Found by** an independent test by a model.

**Symptom.** After one refused push, two members were below their reserve, and the namespace refused every write.

**Cause.** An attempt that ended without an entry only released its payloads. They were deleted after five minutes and a further log entry, which a
full namespace never wrote.

**Fix.** A write records whether it was ever proposed. If not, its payloads are deleted when the attempt ends, whatever ended it.
The leader also tells the other members to delete the copies that they fetched in advance.

**Tests.** `DiskSpaceLimitTest.pushThatFitsOnNoMemberIsRefusedAndFreesItsSpace` and `pushThatFitsOnlyOnOneMemberIsRefusedAndFreesItsSpace`,
`PayloadStoreTest`,
`DiskSpaceLimitTest.followersDeleteThePayloadsOfAnAttemptThatWasNotProposed`.
Without the deletion, `pushThatFitsOnlyOnOneMemberIsRefusedAndFreesItsSpace` and `PayloadStoreTest.onlyAPayloadWithoutAnEntryIsDiscarded` fail.
Without the call to the other members, the last test fails. `PayloadStoreTest.transferThatRunsOutOfSpaceLeavesNoFile` fails if a transfer does not
check the space as it writes.

**Cost.** One new call between members; an earlier release refuses it and keeps its copies as before.
After a crash, or a proposal with an unknown outcome, a payload still waits for five minutes and one further entry.
