# Running gateways acknowledged pushes to a repository that the directory had lost

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` of the directory from a survivor that lacked a create, running gateways still served the name, while listings and `repo export` omitted it. The runbook's import gave the name to a new repository, which lacked 54 of 57 acknowledged branches, because a busy replica is flushed only by a checkpoint.

**Cause.** `RouteIndex` never removed a route because it was absent, even from a complete load of a new history.

**Fix.** After it has loaded a new history of the same directory id, a gateway removes the routes that the load lacked. It serves them until then, so an outage during the load costs no availability. A directory with another id removes nothing, because an erased one can [serve as new](erased-directory-serves-as-new.md). So the names that `directory rebuild --lost-namespace` loses still get 503 from a running gateway, not 404, until they are created again.

An import under the lost name fails if a client's push reaches the new repository first, so the runbook now imports under another name and renames.

**Remainder.** [A gateway that cannot reach the directory](cut-off-gateway-keeps-lost-route.md).

**Tests.** `LostRouteTest.gatewayRefusesARepositoryWhoseCreateWasLost`, `RouteIndexTest`.

**Cost.** The repository is unavailable until it is imported. One pass over the cache after a recovery, with one temporary reference per route.
