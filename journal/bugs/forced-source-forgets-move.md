# A forced source that has lost a whole move serves while the directory is down

**Found by** the model that fixed [the lost Seal of a forced group](forced-source-serves-beside-destination.md).

**Symptom.** `node force-recover` loses a move's `Pin` and `Seal` while the directory is down. A gateway with the old route reads from the source and writes to it.
When the directory returns, the source is sealed again, and those writes are only in the DIVERGED copy, which `move resolve` can save.

**Cause.** The surviving logs are identical to those of a group whose resource never moved. Only the directory and the destination know of the move, and the source does not know which namespace that is.

**Fix.** Without the directory, the namespace reads every other one, and holds each copy that has a later one. If one of them is silent too, it serves nothing. See [the reconciliation](../reconciliation.md).

**Test.** `ForcedRecoveryTest.sourceThatLostThePinHoldsItsClientsWithoutTheDirectory`.
