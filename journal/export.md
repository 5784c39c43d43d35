# Export and rename

**Problem.** Nothing took repositories out of a cluster in bulk.

| Option for the export (only the last was built) | Decision |
|---|---|
| Copy a replica's files | Needs the storage hosts, includes unreachable objects, and each merge of packs defeats an incremental copy |
| `git clone --mirror` and `git fetch` for each repository | A process for each, and a fetch does not update HEAD |
| A new snapshot call | Unnecessary: `ls-refs` already answers from one version, and objects are never dropped, so a later fetch of those ids succeeds |
| `ls-refs` and `fetch` in the CLI | Chosen. It needs no change to the servers |

All refs of a bare export are in `packed-refs`, so one rename replaces them. HEAD is a second file, which leaves a short window after
a change of the default branch. Bundles have none. Each bundle lists all refs, because a list of only the changed ones cannot express a deletion.
The suffix is `@bundles` because `a.bundles` is a valid segment of a name, which would put one export inside another.

**Indexing.** A bare export of git/git took 114–141 s. Its pack expands to 14.9 GB, and 94% of the profile's samples were in JGit's SHA-1 with
collision detection. Storage nodes have already applied that to each object, so the export now uses the JDK's SHA-1. `repo unbundle` also ran without
the optimizing compiler. The wrong guess was that stock git needs a few seconds: `git clone --mirror` from the same gateway took 105 and 112 s.

| git/git, on a shared host; not alternated | Seconds | Of which user CPU | Load average |
|---|---|---|---|
| Before, with the profiler | 141 | 112 | 14–28 |
| After, with the profiler | 66 | 42 | 155 |
| After | 55, 55, 75 | 47, 49, 52 | 89–95 |
| After | 58; 116 | Not recorded | 103–135; 200 |
| `git clone --mirror` | 112 | 86 | Up to 158 |

What remains is SHA-1 and inflating, on one thread. A parallel indexer would be the project's third, and was not built. [Bundles skip indexing](operation-times.md).

**Rename.** One directory command would be atomic, but a rebuild would restore the old name, perhaps already reused. So the directory reserves
the new name, a versioned write records it, and the directory then frees the old one. The first design stopped there, and was wrong:
a gateway with a stale cache would acknowledge a push for the old name's next owner into the renamed repository. Requests now carry the name
that the gateway resolved, and the namespace checks it.
