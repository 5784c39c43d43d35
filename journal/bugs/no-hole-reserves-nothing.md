# no-hole-reserves-nothing

**Found by** an independent review by a model.

**Symptom.** After `WRITE_ZEROES` with `NO_HOLE`, a write to that range can fail for lack of space. The specification rules that out.

**Cause, and why it is open.** Allocating the range in the replicas would not keep the promise. Every write first goes to the log of a majority, which all resources of
the namespace share and which other programs can leave without space; a reservation would have to cover any number of later writes. Replicas also
store a chunk of zeros as a hole, and moves and repairs copy no holes, so the allocation would need a new stored format.
Withdrawing `WRITE_ZEROES` makes clients send zeros, which reserve nothing either.

**Failed attempt.** The server refused the flag with `EINVAL`, so that it promised nothing. `qemu-io write -z` sets the flag by default, and `NbdClientsTest.qemuIoWritesZeroesTrimsAndReads` failed.

**Test.** `NbdServerTest.writeSucceedsInAFullNamespaceAfterZeroingWithoutAHole` is expected to fail.
