# truncated-replica-exports-zeros

**Found by** an independent test by a model.

**Symptom.** The files of the leader's open volume replica were truncated. `BLOCK_STATUS` reported the whole volume as
zeros, so `volume export` and `qemu-img convert` wrote an empty image and succeeded.

**Cause.** Holes came from `SEEK_DATA` on the hashes and sums, and the sums were checked against the digest only once for
each open. A hole in both files is a consistent empty group. The same call let a trim skip groups, and so compute a wrong
digest. If all three files lost a range but kept their size, an ordinary read returned zeros too.

**Fix.** An open replica remembers which groups have a non-zero sum: from the check of the sums against the digest, and
from each change. The search for the next group stops at them, and a read of their hashes that finds a zero sum is
corruption. Another member then serves the request, and the replica is repaired.

**Rejected.** Checking the files' sizes. A later write at a higher offset extends a truncated file again, and
deallocation never changes the size.

**Test.** `VolumeCopyStoreTest.truncatedFilesOfAnOpenReplicaAreNeverServedAsZeros` fails without the fix. The original case passes.

**Cost.** One bit of heap for each 512 KiB of an open volume, up to its last written group; it counts toward the budget
of open replicas. Speed was not measured.
