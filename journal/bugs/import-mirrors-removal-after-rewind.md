# import-mirrors-removal-after-rewind

**Found by** an independent test by a model.

**Symptom.** A force push rewound a packed branch, and git later deleted a packed ref. After `rm -r refs/heads`, an import deleted and rewound branches in mover instead of refusing the source.

**Cause.** The removal exposed the older packed value, which looked like an advance, and the deletion had renewed the time of `packed-refs`. Together they passed for [housekeeping](gitlab-housekeeping-blocks-import.md).

**Fix.** The baseline records the packed value of each ref that also has a loose file. Such a value is no evidence that git has packed the refs since.

**Test.** `SourceIdentityTest.refusesARemovalThatExposesAPackedDescendant`, with the deletion of a tag.

**Cost.** One entry in the baseline for each ref that is both loose and packed.
