# The sweep never listed a deletion of a renamed repository

**Found by** an independent test by a model.

**Symptom.** A gateway deleted a repository while it was cut off from the directory. If the repository had ever been renamed and restored, it stayed listed as open, and was never purged.

**Cause.** A rename raises the version of a closed copy, so the version did not prove that the deletion followed the restoration, which a recovery might have lost. The sweep assumed the loss.

**Fix.** A close records the version that it follows (`version_before_close`). At or above the restoration's version, it proves the order.
Using the mark that a recovery sets on closed copies was rejected: an unwitnessed rollback sets none, and the sweep would then purge a restored repository.

**Test.** `RenamedDeletionTest`. **Cost.** A deletion that a leader of 0.3.0 or earlier accepted has no such version, and must still be repeated.
