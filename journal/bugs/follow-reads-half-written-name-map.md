# A follower could use a half-written name map

**Found by.** A model's review of the code.

**How it showed.** A name map that was being rewritten could end in a truncated name, under which the follower would create a repository. The test below shows the truncated name; it was not tried on a cluster.

**Cause.** Each round used whatever the file held.

**Fix.** A running import uses changed content only after it has stayed the same for 2 s, or 30 s without a final newline. Until then a follower keeps its list and does not exit.

**Test.** `NameMapTest`.
It fails without the wait.

**Cost.** A change of the map takes effect one round later.
