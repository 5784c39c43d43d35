# A create was refused just after an erased member had returned

**Found by.** An intermittent failure of `FeedFaultTest`.

**Symptom.** `FeedFaultTest` failed now and then with `has 2 of 3 replicas` although every member was a ready voter. The test had been changed to repeat the create.

**Cause.** The group has two voters between the removal of the old disk and the promotion of the new one. The directory decided from heartbeats, and kept one from that moment until the next.

**Fix.** Before the directory rejects a command for a shortage, or finds no namespace for a create, it asks the members for their current reports. The test's retry loop is deleted.

**Test.** `DirectoryClusterTest.createIsRefusedOnlyIfTheMembersConfirmAShortage`, and `FeedFaultTest`.

**Cost.** A refusal takes up to 1 s longer if a member is silent.
