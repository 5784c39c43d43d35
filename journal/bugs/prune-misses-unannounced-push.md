# prune-misses-unannounced-push

**Found by** reading.

**Symptom.** A push builds on a ref that is deleted or rewound after its advertisement, and a prune starts before the leader has an [announcement](../garbage-collection.md#pushes-that-have-not-reached-storage) of that push.
The push is refused with `missing necessary objects`. Nothing is lost, and its repetition succeeds.

**Cause, and why it is open.** A prune listens only if it has a recent announcement. If every prune listened, each would take a second longer,
and the tests that race a push against a prune's commit would need another way to reach that race.

**Test.** `PruneTest.pruneKeepsWhatAnAnnouncementAfterItsStartAsksFor` is expected to fail.
