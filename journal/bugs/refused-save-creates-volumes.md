# Each refused `move resolve --save` created another volume

**Found by** a review by a model.

**Symptom.** While the current copy was not intact, every attempt saved the whole replica under a new name and was then refused.

**Cause.** The name was random, so that no attempt could overwrite a volume in use.

**Fix.** The name follows from the move and the replica's fingerprint. An attempt writes that volume again if it has the moved volume's hash key and is still at its first attachment, which is the command's own. Otherwise it takes the next name.

**Test.** `ModifiedReplicaTest.repeatedSaveReusesItsVolumeUntilThatIsAttached`.

**Cost.** None.
