# Stock git's maintenance on a live replica

## Problem

The docs allowed `git pack-refs` and `git gc` on a replica, but the store took no `.lock` files. `pack-refs` reads
the loose refs, writes `packed-refs.new`, renames it, and then unlinks each loose file under that ref's lock. A branch
deleted between the read and the rename came back. With that on all three replicas, the repository answered 503
after a restart. An update between git's check and its unlink could be lost in the same way.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep `packed-refs.lock` for ever, so that git always fails | Breaks a cron job that the docs allowed |
| Take the locks and wait for git's | A killed or suspended git blocks flushes, and so checkpoints, without a limit |
| Remove git's lock after a timeout | A suspended git still renames its stale file afterwards |
| Leave the ref writes pending in the state record | Every reader of the files would need an overlay of partly applied updates |
| **Take the locks; after 1 s, fence git by making `packed-refs.new` a directory** | |

A ref whose own lock is taken goes to `packed-refs`, so nothing waits for it. The store's locks are symbolic links,
because one call then creates the lock together with the name of its owner.

**Mistake:** the first fence failed its test. Without a `packed-refs` file, git renamed the directory to that name.
The fence now creates the file first.

`extensions.preciousObjects` does not bind `git multi-pack-index expire`, so each pack has a `.keep` file. A replica
written by 0.1.0 gets them with its first maintenance.

A race with git's pruning remained, and was [closed later](bugs/k10-pack-refs-reverts-branch.md).
