# A copy that no voter had kept a rebuilt group at one voter

**Found by** an independent test by a model.

**Symptom.** Two members were lost while the third copied a volume in a state transfer. After `node rebuild-group`, the volume was unreadable, and the erased members never became voters.

**Cause.** A promotion waited for every current copy, including one that no member could supply. The volume is unreadable because a restore overwrites the replica in place.

**Fix.** A promotion that removes no voter ignores the copies that every voter lacks.

**Not fixed.** The volume mixes two versions and is refused. Keeping the older version would need a second replica during each restore, for which a member may have no space.
The runbook says how to import its image.

**Test.** `MembershipTest.dataThatEveryVoterLacksDoesNotBlockAPromotion`. The script of this name shows the unreadable volume.

**Cost.** One more call to a voter for each check of a learner.
