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
| A file on the importer's machine | Chosen. Values are recorded before they are sent, so a repeat recognizes an unacknowledged push as its own |

## Found on the way

- `Files.walk` throws if git removes a quarantine directory meanwhile; `LiveFiles` replaces it.
- Protocol version 0 hides the target of an unborn HEAD, so verification uses version 2.
- The importer omits a corrupt ref, which a mirror would turn into a deletion. That now fails the repository.
