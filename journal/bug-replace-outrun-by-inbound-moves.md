# Inbound moves could keep `node replace` from finishing

**Found by** the design of [the data handover](replica-count.md).

**Symptom.** The leader held `Verify` back for only 5 s, and then let moves add to the new member's backlog until it had fetched the previous one. With
moves that were faster than its repairs, every backlog was larger than the last.

**Fix.** The hold lasts for up to 20 s while the new member completes a copy at least every 5 s, and is repeated at once if it ended during such progress. Between two holds
only the moves that were already waiting land. A member that makes no progress still releases the moves after 5 s.

**Test.** `MembershipTest.newDataIsHeldBackWhileTheReplacementFetchesItsBacklog`. It was not reproduced with real moves.

**Cost.** Inbound moves wait up to 20 s at a time near the end of a replacement. Copies that each take over 5 s to fetch are not helped, and the replacement then ends with the drain:
such a fetch looks like a copy that cannot be repaired, for which a longer hold would stop every move. `MembershipTest.newDataIsHeldBackWhileTheReplacementFetchesALargeItem` is expected to fail.
