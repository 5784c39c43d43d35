# move-does-not-converge

**Found by** the developers, who had documented it; reproduced by a model.

**Symptom.** One client pushed 2 MiB commits to a repository of 100 MiB, which a drain copied at 5 MiB/s. After 150 s the move had
copied 733 MiB and reported that it could not converge, although the writer was limited to a seventeenth of the copy rate. A
second run switched after 107 s.

**Cause.** Each push above 1 MiB makes the destination repeat its restore, which fetches the packs that it lacks. The pinned
source kept merging packs below 16 MiB, so it replaced 172 MiB that the destination already held. Each restore also chose its
primary anew, and a member's merged packs are its own, so those were copied once more.

**Fix.** A pinned copy merges only packs below 1 MiB, until it has over 256 below 16 MiB. A move keeps its primary until that
fails. The same case then switched after 56 s and about 280 MiB. With 24 such writers and no bandwidth limit, the move took 15 s
instead of 32 s. These are single runs on a loaded host. Before the fix, four writers and 500,000 refs took 42 s. Writers that
exceed the copy rate despite the longest permitted delays still keep a move from finishing: only a longer delay could prevent
that, and the move reports it.

**Test.** `PinnedMergeTest`, `BulkCopyProcedureTest`.

**Cost.** A repository can have up to 256 more packs during its move, which slows its object lookups. Not measured.
