# Importing repositories that receive pushes

## Problem

An import was one push. Under load it reported IMPORTED while 57 commits behind, and a repeat was refused.
Nothing stopped the old server from acknowledging a push after the last copy.

## The fence

Only the last option was built. The others were rejected by reasoning from git's `refs.c`, `hook.c` and githooks(5).

| Option | Result |
|---|---|
| A `pre-receive` hook | A push that has passed it still updates its refs. In one run of `bench/migration.sh`, 20 of 260 blocked pushes had passed it |
| Holding git's `.lock` files | Cannot cover a ref that does not exist yet, and never expires |
| Read-only permissions | Root ignores them, and they never expire |
| A new `core.hooksPath` | A running `receive-pack` has already read its configuration |
| A `reference-transaction` hook in the existing hook directory | Git looks the file up for each transaction, and runs it while it holds the ref locks. After the block exists, waiting for the locks that are present drains every admitted transaction |

A `pre-receive` hook is installed too, because git relays its message to the client.

A deadline that both sides compare with the clock is unsafe: the importer can pause between its check and its commit.
So a hook must unlink the expired block before it admits a push, and the importer commits by renaming that same file.
In the same run, the importer was paused with 3 repositories blocked, each accepted a push, and it committed none.

The hook refuses instead of waiting. A waiting hook would hold the locks that the importer waits for, and would be refused afterwards anyway.

## The baseline

| Option | Result |
|---|---|
| None; only fast-forwards | Cannot follow a force push or a deletion, and revives a branch that was deleted in mover. Kept as `--adopt` |
| A marker ref in mover | Appears in every mirror clone and export |
| A file in the source | A plain import must work on a read-only source |
| An import state in the namespace's log that refuses other writers | The strongest: it would also fence a killed importer's delayed push. It needs a new log command, a feature level and a second commit point. Not built |
| A file on the importer's machine | Chosen. A write is recorded before it is sent |

## Interrupted writes

The first version resolved an unacknowledged write by comparing values. Seven of the eight tests in `ImportRaceTest` failed on it:
it overwrote a revert and a `set-head`, and a delayed push applied after the final step. Only the last option was built.

| Option | Result |
|---|---|
| A condition on the repository's version | After other pushes, the version cannot tell "applied and reverted" from "never arrived". A push to any ref fails a long upload |
| The write's receipt | It is evicted, and cannot cancel a write in transit |
| The id and result of the last import in the copy's attributes, as a compare-and-swap | Exact. Attributes already move with a copy, so it needs no log command or feature level |

The id alone was not enough: a rejected write would count as applied, and its conflict as a kept push. HEAD is now part of the
same write, which removed the temporary HEAD. A 0.1.0 leader would ignore the condition, so the body uses an operation that it refuses.
In a manual run, an old gateway and an old leader each refused the import. An old follower applied it, and the id survived a move
through a namespace of old nodes and back. The cost is that nothing can be imported under an old leader.

## Servers that skip the hooks

From `builtin/receive-pack.c` and `hook.c`: git has no block that both expires and ignores hooks. So the second barrier follows the
commit point, and a comparison after it reports what came between.

| Option | Result |
|---|---|
| Read-only ref directories | Chosen. As `nobody` with `core.hooksPath=/dev/null`, a push, a deletion, `update-ref` and the commit of a prepared transaction all failed |
| `receive.hideRefs=refs` | Only if root owns the repository. It stops only new pushes, and the client sees no ref, so it uploads its history first |
| Hooks in the configuration, which recent versions have | Not built: the installed 2.39 lacks them, as do JGit and libgit2 |

Not tested against GitLab itself.

## Runs of `bench/migration.sh` with both changes

Each killed the importer three times and paused it once inside the final step, and drained with a dead member. Seconds, for 3,000 repositories:

| Load average | Lost pushes | Import, repeat | Drain, `drain finish` | Export, repeat, restore | `--finalize` | Identical restored refs and HEADs |
|---|---|---|---|---|---|---|
| 49–108 | 0 of 14,574 | 31.9, 10.8 | 13.7, 12.5 | 20.2, 3.9, 22.9 | 27.4 | 27,130 lines |
| 53–105 | 0 of 14,248 | 20.8, 10.6 | 14.4, 11.4 | 18.4, 4.0, 22.1 | 25.6 | 26,696 lines |
| 15–37, before the changes | 0 of 15,502 | 14.5, 8.8 | 10.8, 8.8 | 10.9, 2.5, 15.8 | 13.3 | Yes |

| Load average | One commit: import, three repeats, `--finalize` | git/git: the same |
|---|---|---|
| 94–166 | 2.5, 1.8–3.7, 3.0 | 133.2, 10.3–17.4, 30.6 |
| 112–138 | 2.2, 1.5–2.0, 1.7 | 96.8, 6.5–7.0, 7.1 |
| 38–77, before the changes | 1.7, 1.1–1.3, 1.3 | 49.7, 3.8–4.0, 4.3 |

The loads differ too much to isolate the cost of the changes: one more read per repository, and the final step's `chmod`, fsyncs and `git config`.

## Found on the way

- `Files.walk` throws if git removes a quarantine directory meanwhile; `LiveFiles` replaces it.
- Protocol version 0 hides the target of an unborn HEAD, so verification uses version 2.
- The importer omits a corrupt ref, which a mirror would turn into a deletion. That now fails the repository.
