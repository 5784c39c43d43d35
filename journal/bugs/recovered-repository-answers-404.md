# recovered-repository-answers-404

**Found by** an independent test by a model.

**Symptom.** A repository that had been renamed before and after its last move answered 404 for some seconds after `declare-lost`
had reported it RECOVERED.

**Cause.** The recovered copy had its former name until a periodic task of the gateways renamed it.

**Fix.** `Recover` carries the current name.

**Test.** `LostNamespaceMoveTest.copyThatWasStagedBeforeARenameIsRecoveredUnderTheCurrentName` fails without the fix. The
original case passes.

**Cost.** A new field at feature level 3.
