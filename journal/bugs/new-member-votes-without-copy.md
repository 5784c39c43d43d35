# A new or erased member voted before it held every copy

**Found by.** An independent test by a model.

**Symptom.** An added member was promoted 0.25 s after it joined, and 38 s before it had a moved-in volume. Erasing each disk as soon as `node list` showed
all members ready lost the volume.

**Cause.** The leader asked for missing data only before it removed another node, and a moved-in copy does not travel in the log. A caught-up learner was listed as ready.

**Fix.** Every promotion runs behind the barrier that holds `Verify` entries back, once the learner lacks nothing; a removal and its promotion share one hold.
`node list` and `cluster status` show a member as ready only once it votes.

**Test.** `MembershipTest.addedMemberVotesOnlyAfterItHasFetchedItsData` and `erasedMemberVotesOnlyAfterItHasFetchedItsData`.

**Cost.** Until an erased member has fetched every copy, the group needs both other members. A copy that no member can supply blocks the promotion until it is repaired or purged.
