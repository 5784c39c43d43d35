# Two gateways wrote to different copies after two groups had lost a move

**Found by** an independent test by a model.

**Symptom.** The directory and a move's source were rebuilt from survivors that lacked the move. A running gateway then wrote to the destination, and a restarted one to the source. The next move dropped the first gateway's acknowledged pushes. If the destination had lost the move too, the running gateway answered 503 until its restart.

**Cause.** `RouteIndex` kept the higher cached epoch across a new history of the directory, and nothing sealed the source again, because `LostSealRecovery` asks only the directory.

**Fix.** The first route that a new history of the same directory id gives for a resource replaces the cached one, even with a lower epoch. A source that has kept its Seal forwards to the destination, as it does for a restarted gateway.

**Remainders.** [The destination's earlier writes](lost-move-hides-destination.md), and [a gateway that cannot reach the directory](cut-off-gateway-keeps-lost-route.md).

**Tests.** `LostRouteTest.gatewayWritesToTheListedCopyIfTheSourceLostTheMoveToo`, `RouteIndexTest.recoveredDirectoryOverridesAnEarlierEpochOnce`.

**Cost.** A cached epoch can now decrease, once per recovery. If only the directory has lost a move, a running gateway needs one answer from the source, as a restarted one does.
