# outdated-witness-hides-rollback

**Found by** an independent test by a model, of the fix named below.

**Symptom.** A namespace whose disks were rolled back served older data if the first directory member to start had been down
during the lost writes.

**Cause.** A gap in [the witnesses](rolled-back-disks-serve-older-data.md): the answer of any one member ended the wait.

**Fix.** The wait ends at the answers of a majority, or at its timeout as before.

**Test.** `WitnessClientTest`.

**Cost.** A namespace that restarts whole beside a minority of the directory waits 30 s.
