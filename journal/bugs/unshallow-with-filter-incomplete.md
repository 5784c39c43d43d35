# unshallow-with-filter-incomplete

**Found by** a model's comparison with git's own server.

**Symptom.** After `--unshallow` with the filter `object:type=tree`, the clone lacked the parents of its former boundary, and `git rev-list` failed.

**Cause.** Git treats those parents as wants, which no filter omits. `FetchResponder` walked from them but filtered them.

**Fix.** They count as wants.

**Test.** `FetchTest.unshallowSendsTheParentsOfTheBoundaryDespiteAFilter` compares the objects with those from git's server.

**Cost.** None.
