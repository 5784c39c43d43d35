# A write to a full namespace fails with EIO instead of ENOSPC

**Found by** an independent test by a model.

**Symptom.** The disks of all members filled while volume writes were in flight. Later writes to those volumes failed with `EIO`, which qemu passes to the guest, instead of `ENOSPC`, which pauses it. Nothing was lost.

**Cause.** A replica with a committed write that it has no space to apply is unavailable for writes. `WriteService` learned that before its own space check, and asked for a retry without `is_out_of_space`.

**Fix.** That retry has the flag whenever the write has content and the leader's disk is not writable, since the space check would refuse the write too.

**Cost.** None.

**Test.** `UnappliedWriteSpaceTest`.
