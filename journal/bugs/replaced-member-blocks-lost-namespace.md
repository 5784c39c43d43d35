# After a replacement, the erased members of a namespace formed no group

**Found by** an independent test by a model.

**Symptom.** A member was replaced, and later all three disks were erased. The namespace was never listed as LOST, and after `declare-lost` the empty nodes did not take its name.

**Cause.** Each node waited for the replaced one, which its configured `peers` still named.

**Fix.** The members that the directory records are the founders if all of them answer with empty disks, also when the record is fenced. As for the directory's own group, fewer members than
`peers` must be a majority of them. A node that only a fenced record names never supplies its group.

**Test.** `GroupBootstrapTest.recordedMembersFormAGroupWithoutTheReplacedPeer` and `fencedMemberWithItsDataSuppliesNoGroup`.

**Cost.** An empty node also probes the members of a fenced record, so a silent one slows each attempt by the probe's timeout.
