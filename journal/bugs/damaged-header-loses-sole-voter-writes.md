# One flipped bit silently undid a sole voter's writes

**Found by.** An independent test by a model.

**Symptom.** A bit in the header of the newest log segment, or in its last entry, made the only voter of a group start without a warning and serve older refs.

**Cause.** A file with an invalid header became a spare, and an invalid last record counted as a torn write. The only guard needed a later intact record in the same segment.

**Fix.** After each sync, a sole voter writes the synced position to `log/end`, and it refuses to start if the log ends before that. This also covers a zeroed,
truncated or deleted segment. A log without the file is refused if a spare file has an intact first record, which a released one never has.
The file is synced only at shutdown, since it is a lower bound. After a power loss it can lag by the kernel's writeback delay, and
damage to the last entry alone is then indistinguishable from a torn write.

**Test.** `LogStoreTest.soleVoterRefusesAnyDamageToItsNewestSegment` and `soleVoterWithoutAnEndMarkerRefusesADamagedHeader`.

**Cost.** One buffered write of 20 bytes per sync, for a sole voter only; not measured. One new file, which older versions ignore.
