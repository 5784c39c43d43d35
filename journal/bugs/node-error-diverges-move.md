# A lack of descriptors or space made a move DIVERGED

**Found by** an independent test by a model, as a lead, and then reproduced by injecting `EMFILE` into one member for one sweep.

**Symptom.** The moves of an unmodified volume and repository were DIVERGED, with the detail `Too many open files`, and stayed so.

**Cause.** Any failed open, write or flush made a replica UNREADABLE. That counts as corruption, which in an old copy is a divergence.

**Fix.** An error of the node (space, quota, descriptors, memory, a read-only file system) makes a replica INCOMPLETE, which is repaired. A failed open of an old copy records no fault, and is repeated.
Since all members may then be INCOMPLETE, the sweep no longer waits for the repair: the member checks its files at their own version, as it did after the deletion was decided.

**Test.** `InspectionServiceTest`; every case fails without the fix.

**Cost.** None.
