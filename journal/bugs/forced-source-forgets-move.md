# A forced source that has lost a whole move serves while the directory is down

**Open. Found by** the model that fixed [the lost Seal of a forced group](forced-source-serves-beside-destination.md).

**Symptom.** `node force-recover` loses a move's `Pin` and `Seal` while the directory is down. A gateway with the old route reads from the source and writes to it.
When the directory returns, the source is sealed again, and those writes are only in the DIVERGED copy, which `move resolve` can save.

**Cause.** The surviving logs are identical to those of a group whose resource never moved. Only the directory and the destination know of the move, and the source does not know which namespace that is.

**Why it stays.** A group that cannot reach either must treat both cases alike. To hold every copy would make `force-recover` useless during an outage of the directory.
Asking every other namespace for its copies would narrow the case to a silent destination, but not close it; that was not built.

**Test.** `ForcedRecoveryTest.sourceThatLostThePinHoldsItsClientsWithoutTheDirectory`, expected to fail.
