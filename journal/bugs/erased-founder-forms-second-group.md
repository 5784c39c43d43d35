# The erased founder of a grown group formed a second group

**Found by.** An independent test by a model.

**Symptom.** The first member of a group that `node add` had grown from one restarted with an empty disk, formed a group alone, and made `audit` call the namespace LOST.

**Cause.** Its `peers` named only itself, and it asked nobody else.

**Fix.** A storage node forms a group only once the directory has answered and every member that it records has reported an empty disk, unless that incarnation is fenced.
A directory member takes its founders from `directoryAddresses` also when those outnumber its `peers`.

**Test.** `GroupBootstrapTest.erasedFounderOfAGrownGroupFormsNoSecondGroup` and `founderWaitsForTheRegistry`.

**Cost.** A new namespace does not form while the directory is down or lost. It could not serve then before, either.
