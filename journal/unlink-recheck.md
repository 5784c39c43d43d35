# The last check before an unlink

## Problem

`Reclaim` carries one report from each member, and the leader waits for the slowest. A reviewer suspended one member,
edited another's quarantined replica after it had reported, and lost the edit. `Resolve` had the same interval, and a
member that is down applies either entry arbitrarily late. Two related faults had one cause, that nothing recorded whether
a member had finished a deletion: the directory released a name while a stopped member still held a replica, and every
start deleted whatever lay at a tombstone's path.

## Detecting a change

| Option | Verdict |
|---|---|
| A second round of reports | Shortens the interval and does not close it |
| Read every byte again | Sound, but reads a drained namespace twice. Kept as the fallback, after a restart or a changed stamp |
| Size and modification time | `touch -r` defeats it |
| inotify | Lost at a restart, and its watches are limited |
| Names, inode, size and change time | Chosen |

A write in the same clock tick as the previous one leaves the change time as it is. So a stamp counts only if every change
time is below the file system's clock, which is read by touching the directory, not from the process. A changed stamp is
not a divergence: deleting a payload changes the link count of its pack. The directory is renamed before the comparison,
since a walk over many refs is itself an interval.

## Open descriptors

A program that already has a file open writes to it after any comparison. Scanning `/proc` misses other users' processes and other
PID namespaces. Linux refuses a read lease on a file that is open or mapped for writing anywhere, so the member tries one on each file
before the comparison and defers the deletion if it fails. An open descriptor is no modification: the move completes if it is closed unused.
The lease's signal is changed to SIGURG, because SIGIO would end the node.

Two kinds of edit stay undetected, by reading. A process that has a directory open can create files after the comparison, and leases do
not apply to directories. An edit of data that the member was writing at a crash cannot be told from a torn write without a synced
intent for every write, and calling each torn write DIVERGED would keep a copy after every crash.

## Recording the outcome

A new log entry, DELETED to DIVERGED, would cost one more commit per copy and could not be sent to older members. Instead the
record stays DELETED, the member keeps its replica, and an inspection presents the copy as DIVERGED. The sweep inspects each
deleted copy before `RecordDeleted`. Sweeps of 1,500 small repositories, both builds at once on a host with a load average of 90 to 160:
6.1, 9.2 and 7.5 s before; 5.9, 10.5 and 4.6 s after. The noise hides any difference.

A kept replica was [later logged](bugs/removed-member-hides-kept-replica.md) after all, which costs an entry only when there is one.

The first version also delayed the directory's record of a purge. A drain would then have failed on that resource while a
member was down, which is when namespaces are drained. The role PURGED records the purge and keeps the name.

## Tombstones

A tombstone moves from the heap to a file once the member has unlinked its replica, so one write also says that the path is no
longer ours. The file may be ahead of the checkpoint; redo then rejects the copy's entries and touches nothing. RocksDB would
have added 26–38 MB to each storage process for an append-only set, so it is a plain file with an index outside the heap.

Measured with 1,000,000 tombstones: no growth of the heap (1.1 KB each before), 134 bytes each on disk, 0.9 to 1.4 s to open,
4 to 5 µs for a lookup from the page cache. An erased member of 006c4ee fetched a checkpoint from an upgraded one and had all of them.

## Space after a sweep

A pack is a hard link to its payload, which stayed until the next checkpoint, up to three minutes. Tracking the payloads of each
copy would free exactly those; checkpointing whenever space is short needs no state and also frees those of merged packs. On three 400 MiB
disks, a sweep of 33 repositories of 6 MiB raised the free space from 126 to 318 MiB, measured 10 s after it.
