# A power loss of a volume's leader made a move DIVERGED

**Found by** a review by a model.

**Symptom.** By reading: a leader lost power, missed the move and fell behind the truncated log. Its image held a write that its log did not, which counted as a modification. The test shows the image ahead of the log, without a power loss.

**Cause.** A leader applied an entry as soon as both followers had synced it.

**Fix.** A member applies a write to a volume only once its own log has synced it. Pushes are unchanged, because they reach a replica's files only in a flush.

**Test.** `UnsyncedLeaderTest`.

**Cost.** A write to a volume waits for the leader's own sync, and later entries of the namespace wait behind it. So a leader with a slow disk delays them until it is replaced. Not measured.
