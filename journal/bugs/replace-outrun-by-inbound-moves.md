# Inbound moves could keep `node replace` from finishing

**Found by** the design of [the data handover](../replica-count.md).

**Symptom.** The leader held `Verify` back for only 5 s, and then let moves add to the new member's backlog until it had fetched the previous one. With
moves that were faster than its repairs, every backlog was larger than the last.

**Fix.** The hold continues while the new member completes a copy at least every 5 s, or reports a copy whose first repair has not ended. It is repeated every 20 s, and `Verify` is refused
between two holds, so the backlog only shrinks. A member whose repairs fail, or whose disk is full, releases the moves after 5 s.

**Earlier attempt.** Counting only completed copies as progress did not help copies that each take over 5 s to fetch.

**Test.** In `MembershipTest`: `newDataIsHeldBackWhileTheReplacementFetchesItsBacklog`, `newDataIsHeldBackWhileTheReplacementFetchesALargeItem`, which spans two holds,
and `itemThatCannotBeFetchedDoesNotHoldNewDataBack`. It was not reproduced with real moves.

**Cost.** Near the end of a replacement, inbound moves wait until the new member has fetched the copies that landed during its previous backlog. A drain aborts and retries a move that
waits longer than `drain.stallTimeout`. One new field in `MissingData`.
