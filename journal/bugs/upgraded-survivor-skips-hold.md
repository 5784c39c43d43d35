# A rebuilt source was not held if its feature level rose during the first comparison

**Found by** an independent test by a model, of [the hold on a rebuilt source](rebuilt-source-serves-beside-destination.md).

**Symptom.** A namespace at level 2 was rebuilt while a move's activated destination was down, and its other members started a few seconds later. The source served an old ref,
and acknowledged a branch that was missing once the destination returned.

**Cause.** The pass logged no hold at level 2, waited 10 s for the destination, and then released all clients because the level was 3.

**Fix.** A hold that the log cannot take is kept in the process, and logged when the level rises. Such a hold also rejects the move's `Abort`.
The tester suspected that a change of leader during the first pass skips holds too. So that pass sets every hold before it asks any destination, and every leader of a rebuilt
group waits until the log has a `SealCheck`, [like that of a forced one](forced-source-serves-beside-destination.md).

**Test.** `LaggingSurvivorTest.survivorBelowFeatureLevel3HoldsOnlyTheSourceAndLogsThatLater`.

**Cost.** One field of `SealCheck`. A group that was rebuilt before its upgrade refuses clients for one pass when it reaches level 3. Below level 3, only the survivor knows the hold.
