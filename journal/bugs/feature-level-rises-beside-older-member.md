# A member with an outdated membership could raise the feature level too early

**Found by.** A review of the code by a model.

**Symptom.** Not seen on a cluster. During a rolling upgrade, an erased or new member of a group that had grown or had a replacement could raise the level beside a member of the older version.

**Cause.** It asked only the members that its own log listed, which for an empty disk are the founders. The other members then adopted its level.

**Fix.** A member derives a level from the supported ones only if it is in its own membership and no reply shows a newer one. Otherwise it only adopts the level that the group uses.

**Test.** `FeatureNegotiatorTest`.

**Cost.** None.
