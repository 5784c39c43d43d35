# Slow NBD uploads filled a gateway's disk

**Found by** a model's review, as a lead, and then reproduced.

**Symptom.** 24 connections to one volume each sent 31 MiB of a 32 MiB write, and then 5 bytes a second. With `gateway.maxSpoolSize=256MiB` they took 372 MiB of a
384 MiB disk, and a push to a repository was refused.

**Cause.** The fix of [slow-nbd-writers-block-other-volumes](slow-nbd-writers-block-other-volumes.md) wrote up to 32 MiB for each connection, and counted it nowhere.

**Fix.** Uploads count towards the spool's `SharedLimit`, by volume. Like responses they have a fallback, so the two share three quarters of the limit and leave a quarter of
a smaller disk free. An upload that is refused continues in memory, within its volume's share of that.
That floor caused [slow-uploads-block-at-75-percent-disk](slow-uploads-block-at-75-percent-disk.md), whose fix lowers it.

**Tests.** `SpoolFactoryTest.uploadsToOneVolumeLeaveSpaceToOtherVolumes` and `uploadsLeaveAQuarterOfTheSpoolToRequestsAndReleaseTheRest`;
`NbdMemoryTest.slowUploadsThatExceedTheSpoolContinueInMemory`. They fail with the check removed. In the original case the uploads now take 124 MiB, and the push and all 24 writes succeed.

**Cost.** Past its share of the spool, 36 GiB by default, a volume's slow uploads hold their memory again. A lock and a `statvfs` for each 32 KiB on disk; not measured.
