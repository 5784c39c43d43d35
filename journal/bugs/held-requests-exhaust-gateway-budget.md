# held-requests-exhaust-gateway-budget

**Found by** an independent test by a model.

**Symptom.** On a gateway with a heap of 1 GiB and 1,600 idle NBD connections, the held pushes and writes of one unavailable
namespace made a 1 MiB write to another namespace wait 17 s.

**Cause.** An owner's share was three quarters of its pool's maximum, even when the other pools left less than that. One namespace
could then take everything that was available.

**Fix.** Shares derive from the lower of that maximum and what the other pools leave.

**Test.** `MemoryBudgetTest.ownerLeavesAQuarterOfWhatOtherPoolsLeave`.

**Cost.** While other pools hold much of the budget, a single owner gets up to a quarter less. Not measured.
