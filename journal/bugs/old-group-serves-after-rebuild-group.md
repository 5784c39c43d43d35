# The members that a rebuild gave up formed their old group again

**Found by.** An independent test by a model.

**Symptom.** After `node rebuild-group` and two replacements, the old hosts returned and waited. When the survivor then restarted with an empty disk,
they elected a leader, and gateways served refs from before the rebuild.

**Cause.** The empty disk adopted the group of its first configured peer, and the recovery barrier of the old members counted its answer, even one without a group.

**Fix.** Three rules, since each can lack its evidence.

1. The barrier counts only a node that has adopted its group.
2. An empty disk adopts the group of a recovering node only if that node's membership is not older than the directory's record or,
   for the directory itself, matches `directoryAddresses`. Among several groups it takes the newest membership.
3. A rebuilt group remembers its former ids. An old member that learns of one marks its disk as superseded. It never passes the barrier,
   `force-recover` refuses it, and no empty disk adopts its group. Only `rebuild-group` clears the mark.

An old member can still be revived if it has never reached the rebuilt group, the survivor is erased, no current member answers, and nothing else
records the rebuild: the directory is erased too, or the group is the directory and has had no replacement. No disk then knows of the rebuild.
Every node that answers is in the same state as after the erasure of one member and a restart of the others, from which the group must recover by itself,
so no rule can separate the two. `GroupBootstrapTest.erasedSurvivorDoesNotAdoptTheGroupFromBeforeAnUnrecordedRebuild` is expected to fail.

**Test.** `GroupBootstrapTest.erasedSurvivorDoesNotAdoptTheGroupFromBeforeItsRebuild` and `memberThatHasLearnedOfTheRebuildNeverRejoins`.

**Cost.** If one storage member is erased and both others have restarted, the group waits until the directory answers.
New fields in the member's state and in probes, which older versions ignore.
