# Trims extended the hold timeout of writes

**Found by** an independent test by a model.

**Symptom.** On a full namespace, with a hold timeout of 6 s and one trim a second, five overlapping writes failed after 6, 11, 16, 21 and 26 s. Commit fc86e7d5 made it worse.

**Cause.** `HoldClock` counted a completed trim as progress of writes, although a full namespace completes trims while it holds writes.

**Fix.** Trims of whole chunks are their own `HoldClock.Kind`. A completed write still restarts the holds of trims.
A successful trim also no longer clears the session's record that space is lacking, which selects `ENOSPC` over `EIO`.

**Tests.** `NbdHoldTest.trimDoesNotExtendTheHoldOfAWrite` and `timeoutBehindAHeldWriteReportsNoSpaceUntilDataIsStored`.

**Cost.** The time that a write is queued behind trims counts towards its hold timeout.
