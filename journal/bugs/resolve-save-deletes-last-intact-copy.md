# `move resolve` deleted the last intact copy

**Found by** an independent test by a model.

**Symptom.** A move was DIVERGED, and the destination's disks were then lost. `move resolve --save` exited with 0 and deleted all old replicas, two of them
intact, so `declare-lost` could no longer recover the repository. `--discard` did the same.

**Cause.** The command compared the fingerprint and deleted. It lacked the sweep's check of the current copy.

**Fix.** Both now use `CurrentCopyCheck`. After saving and just before the deletion, the gateway follows the route to the current copy and has every member
verify it in full. Unless the resource is purged, a missing, unreachable or damaged replica refuses the command.

**Test.** `ModifiedReplicaTest.resolveKeepsTheOldCopyUntilTheCurrentCopyIsIntact`.

**Cost.** `move resolve` reads the whole current copy, and is refused while a member of its namespace is down.
