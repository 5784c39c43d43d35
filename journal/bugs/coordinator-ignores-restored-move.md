# A coordinator ignored a move that the directory had reopened

**Found by** an independent test by a model.

**Symptom.** The directory's disks are rolled back to before the end of a move, and `node force-recover` accepts that. The move stayed COPYING until the coordinators restarted.

**Cause.** `MoveRegistry` refused the ids of its last 4,096 finished moves, to ignore a listing that was in flight when a move ended. The ids never expired.

**Fix.** An id is forgotten if a listing that began after the move's end shows it as unfinished. That also covers the moves of a drain.

**Test.** `ReopenedMoveTest` fails without the fix. The tester's script passes with it.

**Cost.** None.
