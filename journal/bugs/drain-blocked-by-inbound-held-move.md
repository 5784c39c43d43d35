# A drain that waited for an inbound move named no blocker

**Found by** an independent test by a model.

**Symptom.** A held move into a draining namespace kept the drain MOVING, with no blocker and no next command.

**Cause.** The remaining count includes inbound moves, but the status listed only moves out of the namespace.

**Fix.** The status also lists unfinished inbound moves. One that is held is a blocker, and so is an outage of its source.

**Test.** `InboundMoveDrainTest`.

**Cost.** While a namespace has inbound moves, its drain's status reads the list of unfinished moves.
