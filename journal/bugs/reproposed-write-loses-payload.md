# The payload of a write that was proposed twice could be deleted too soon

**Found by** a review by a model.

**Symptom.** Not reproduced on a cluster; found by reading.

**Cause.** The payload had the index of the first, rejected entry. If the second proposal ended with an unknown outcome, the hold was released, and a
truncation past the first entry deleted a file that the second needed.

**Fix.** After an unknown outcome the payload counts as newly stored. It gets its entry's index when that is applied, or outlives every entry that is
in the log five minutes later.

**Tests.** `PayloadStoreTest.payloadOfAProposalWithUnknownOutcomeOutlivesItsRejectedEntry`, which covers the store only.
It fails if `resetReferences` does nothing.

**Cost.** Such a payload may be kept five minutes longer.
