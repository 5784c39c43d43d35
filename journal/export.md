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
A bare export indexes each pack with JGit on one thread, which bounds it for a large repository; [bundles skip that](operation-times.md).

**Rename.** One directory command would be atomic, but a rebuild would restore the old name, perhaps already reused. So the directory reserves
the new name, a versioned write records it, and the directory then frees the old one. The first design stopped there, and was wrong:
a gateway with a stale cache would acknowledge a push for the old name's next owner into the renamed repository. Requests now carry the name
that the gateway resolved, and the namespace checks it.
