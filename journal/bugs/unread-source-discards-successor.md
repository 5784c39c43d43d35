# A pass discarded the successor of a sealed copy in an unread namespace

**Found by** the simulator, in one of 10,000 seeds. It was never released.

**Trace.** A resource moves from A to B, and from B to C. A is still SEALED, B is sealed for C, and C is not yet activated. The directory then makes a pass without B.

**Cause.** The planner takes the unread successor of a SEALED copy for STAGING, so that its move stays open. A STAGING copy pins nothing, so C looked aborted and was discarded. B kept every write, but forwarded to a tombstone.

**Fix.** That assumption is made only if neither the directory nor a later copy records the activation.

**Test.** `ReconciliationPlannerTest.keepsTheSuccessorOfAnUnreadCopyWhoseOwnSourceIsNotRetired`.
