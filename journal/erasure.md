# Erasing deleted data from the log

## Problem

After a purge, a secret that was pushed uncompressed stayed in the log segments of all three members: for 3 minutes in one trial, and for ever in an idle namespace.
Entries leave the log at a checkpoint, but their bytes stay in three places: spare segment files, the tails of reused ones, and the segment that is still being written.
A payload shares its inode with the pack, and stays as long as its entry. One that no entry refers to waited for the truncation of an entry that an idle log never gets.

## Options

| Option | Assessment |
|---|---|
| Zero each segment when it is released | Doubles the log's writes under every load, and leaves the open segment. Not built |
| Rewrite the segments without the resource's entries | Changes committed entries, whose checksums and redo depend on them. Not built |
| A key for each resource, deleted at the purge | Encrypts every entry, and does nothing for a prune. Not built |
| **Retire every current file** | Chosen. Spares are deleted, the open segment is ended, and each existing segment is deleted instead of reused when a checkpoint releases it |

An erasure truncates nothing. It asks for a checkpoint, and the usual retention decides. Overriding that retention would meet the five minutes beside a member that is catching up,
but repeated purges could then make it start over for ever. That is an [open bug](bugs/erasure-waits-for-lagging-member.md).

## When

| Cause | Delay |
|---|---|
| A purge or a prune | 30 s, so that a script that purges many resources causes few checkpoints |
| The deletion of an old copy | 3 minutes, and 4 while a drain deletes copies; at first that was 9, which broke the five minutes. A later purge in another namespace could not reach this log |
| A start or a state transfer | The same. It replaces a stored request, at the price of one more checkpoint for each start. Requesting it only with a loaded checkpoint missed a member that had none, whose tombstones rejected the replayed purge |

An erasure costs one checkpoint and one preallocated segment of 16 MiB. In one measured run of an idle cluster, a pruned secret had left every file of its namespace after 34 s, and those of the namespace that it had moved from after 166 s.

## The purge command

It runs the sweep's procedure for one resource with a retention of zero, so it adds no guard and no entry. The old copies' retention is dropped only in a second pass,
after the directory has recorded the purge: a restore that wins the race must not cost the resource its old copies.
