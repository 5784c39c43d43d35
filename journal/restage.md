# What `Seal` and `Reclaim` rest on

## A repeated bulk copy

A restore invalidates a replica until it ends. If the log still records the copy as verified, `Append` and `Seal` can
switch to a copy that no member holds ([the first occurrence](storage-review.md)). The first guard was a term number in the
destination leader's memory. The simulator could not see it, and it did not stop a deposed leader's delayed restore
request from overwriting replicas that its successor had just verified. That race was found by reading, not reproduced.

| Option | Verdict |
|---|---|
| A term in `Verify` and `Append` | Says nothing about a restore that fails within the term. Not built |
| A numbered entry before every bulk copy | One more commit in every move. Without it for the first copy, a `Verify` with an unknown outcome can commit after the retry has begun. Not built |
| `Restage` with a version | Chosen. It withdraws `Verify`, and permits members to overwrite only replicas below that version; `Verify` counts only the others. No terms, and no commit in an ordinary move |

A new destination leader no longer repeats the bulk copy. The cost is one extra round when an interrupted bulk copy has left
a complete replica that is too old for the source's retained changes.

The simulator now interrupts restores and delivers restore requests late. Measured at `a478fe2`:

| Variant | Failing seeds |
|---|---|
| Unchanged, with 24,859 `Restage` entries | 0 of 20,000 |
| `Restage` keeps the digest | 22 of 500 |
| `Restage` ignores the copy's version | 6 of 500 |
| `Verify` ignores the version of `Restage` | 20 of 20,000, and none of the first 500; `CopyTransitionsTest` covers it |

The first model restored only unverified copies, and so passed with the digest kept. The late requests made it fail.

## `Seal` does not read the destination

A check before `Seal` would add a round trip to the pause and be out of date when the entry applies, so none was added.
If the destination's disks are wiped or rolled back after `Verify`, the source still holds every byte, and the sweep keeps
it until each destination replica has passed a check. No acknowledged write is deleted.

It could become unreachable, though. Repair accepted the old copy only at the current version, and attaching, closing or
reopening raises the version without a replica. A test that deleted all three replicas of a held move, released it, and
deleted and restored the repository never recovered. Repair now accepts any version from which the replica's unapplied
changes lead to the current one.

## `Reclaim` does not read the current copy

After a successful inspection every member holds a durable replica. From then on the resource is as safe as one that never
moved, so deleting the old copy loses nothing unless all of those replicas fail. That is outside the fault model, but a
frozen coordinator could act on an inspection of any age. An inspection older than a minute is now repeated, which
costs an ordinary sweep nothing. A `Reclaim` that has been sent can still apply late; ordering it with the other namespace's
disks is not possible.

## Defaults

Every caveat in the manual was reread for a default that gives a wrong result, loses data or leaks it.

| Default | Result |
|---|---|
| One coordinator whose clock was ahead purged restorable resources | Changed: the leader's clock must agree |
| `volume export` mixed data from before and after concurrent writes | Changed: it fails |
| A temporary admin token could issue a token for ten years | Changed: the issuer's expiry is the limit |
| Revoking an admin token leaves the tokens that it issued | Kept: otherwise rotating it would end every client's access |
| A gateway without the directory accepts a newly revoked token | Kept: it must serve through a directory outage |
| A reader who knows its id can fetch an overwritten object | Kept: a fetch that races a force push needs it |
| `repo import` omits hooks, LFS objects and corrupt refs | Kept: it warns first and never modifies the source |
