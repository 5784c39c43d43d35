# feed-lags-at-peak-rate

**Found by** the developers, who had documented it.

**Symptom.** Under steady writes, `hasMore` never became false, so `repo changes` and `repo export` did not end.

**Cause.** A scan of several pages ends at the index of its first page, and another scan followed whenever the log had advanced. A
stored cursor cannot tell whether its reader paused for a day, so the server could not know when the read began.

**Fix.** A page with `hasMore` also has `nextPageCursor`, which carries each namespace's index at the first page of the read. The
directory's end is fixed only once those are reached, since it must cover the move of a copy that was retired before its scan
reached it. `cursor` keeps its meaning. A time limit in the cursor was rejected: a read that begins within it would miss writes.

**Test.** `FeedRoutesTest.readEndsAlthoughEveryPageIsFollowedByMoreWritesThanItLists`.

**Cost.** One response field. A program that sends only `cursor` behaves as before.
