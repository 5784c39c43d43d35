# A repeated restore reports a false conflict of HEAD

**Open.** It is the remainder of [repeated-restore-false-conflict](repeated-restore-false-conflict.md). The restore refuses, and changes nothing.

**Cause.** HEAD was A at the first restore, is B in the export, and is C now. If C replaced B, it should be kept. If a recovery has lost B, which had replaced C, that is a conflict.
The reflog tells the two apart for refs, but has no values of HEAD. The history id does so only within one copy.

**Why it stays.** A fix needs HEAD in the reflog, whose records hold only object ids, and are part of the digest, the API and every export.
Keeping C without evidence would hide a lost write, as [an earlier attempt](repeated-restore-false-conflict.md) did.

**Test.** `RolledBackExportTest.repeatedRestoreKeepsALaterHeadAfterAMove` is expected to fail.
