# What serialized the deletion of old copies

## Problem

At full size the last switch came after 62 s and the last deletion after 133 s. Old copies went at 250 to 500 a second, where 30 s need over 1,250.
[Earlier work](sweep-cost.md) had batched the calls, and suspected the order of the unlinks.

## Accounts

Measured before the changes: 6,000 repositories of one 4 KiB file, three source and three destination members, each on an ext4 loop device in memory, cold caches, no TLS.
The host was busy, so counts repeat and CPU times vary by about 30%. Each figure is for one copy and one member, from one run.

| Step | Calls and entries | Admissions | CPU ms | Device |
|---|---|---|---|---|
| `Quarantine` | 1 call, 1 command | | | |
| Report: rename, listing, opening, refs, `config` | 1 call, and a share of one to each member | 2 | 1.2 | 8.2 reads: 4 directories, 4 files, and a share of the inode table |
| Read-back, on the destination | The same | 6 | 1.3 | 5.2 reads; 12.2 if its metadata is cold too |
| `Reclaim`; the last comparison | 1 command | | 0.45 | |
| Unlink of 7 files and 4 directories; tombstone | 1 call, and a share of one to each member | 2 | 0.6 | 0.6 writes with 36 KiB, and 0.3 flushes |
| `RecordDeleted` | 1 command in the directory | | | |

A source member made 324 system calls and a destination member 209 (counted after the first two changes). Nearly three fifths of the CPU time is the kernel's.
With a journal, `discard` adds 3 to 4 discards. Without a journal there are 10, one for each block, and 1.7 writes with 9 KiB.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| A read-back took six admissions, each behind hundreds of restores, on 32 threads | In a thread dump, 255 of the leader's 256 procedures waited for it | One admission covers a small check or unlink, and passes work that has waited for less than a second |
| The 256 procedures of a destination moved in lockstep, and a batch's unlinks and fsyncs preceded its checks | The quarantine alternated between 0 and 256 entries | Separate batches; 1,024 procedures for each destination and 4,096 in all, which wait on virtual threads |
| A drain opens every replica, which evicted the dirty ones, and each eviction is a flush | 11% of a source's CPU time. At full size, 14,000 repositories were dirty in 80 MB; eviction flushed about 40 a second (calculated), kept `syncfs` running, and never reached its limit of 8,192 | A dirty repository is bounded only by memory, and waits for the checkpoint |
| Each member's checkpoint flushed thousands of replicas that were about to be deleted | On 3,000 operations a second: 2,900 writes a second for 30 to 50 s, about 15 for each replica. The members' checkpoints were staggered, and a deletion needs all three | During a bulk deletion a checkpoint waits for the full `log.checkpointSize`, or three intervals. One that is running waits for a third of its budget of time and memory, and spreads its flushes over the rest |
| A kept copy was retried after 1, 2, 4 s | By reading: a deletion could trail a slow member's catch-up by as long again | From 250 ms, growing by a third, and at least the attempt's duration |
| A former leader finished its read-back in vain, and only then was the call repeated | Idle volumes were read twice | It ends its calls, and its successor joins the running read-back |
| A start opened every replica that the log had changed | 8,192 open replicas after a clean restart | A clean stop writes a checkpoint |
| Lookups of absent names, each with an exception from native code; `lstat` before each unlink | About 45 µs for each exception; `locateReplica` was 3 to 5% of all CPU time | The layout remembers what is in quarantine; `readlink`, `unlink` and `rmdir` are called directly |

## Gains

The first two rows together, with a first version of the third: 12,000 repositories on an otherwise idle host with 32 cores, alternately (`e35d2372` and `b481d63a`).
The host's processors were saturated, and waited 146 to 469 s for their hypervisor in each run. The changes were not measured apart.

| Measured | Before | After |
|---|---|---|
| All eligible at once, cold: copies a second | 351, 381, 396 | 1,037, 804, 530 |
| Its CPU ms for each copy: source; destination | 9.8–11.6; 7.0–8.4 | 9.5–13.7; 5.9–9.0 |
| A drain under 300 pushes a second: seconds from the last switch until empty | 5.0, 4.0, 4.7 | 0.0, 2.7, 0.8 |
| Its seconds in all | 34.5, 32.9, 42.4 | 41.6, 31.5, 31.4 |
| Its writes for each copy and source member | 2.3, 3.7, 4.2 | 3.2, 2.1, 2.1 |

One host is bound by its processors, so the moves lose there what the deletions gain. On 72 machines (`7e29e025`, one run, with other changes), deletion trailed the last switch by 0.5 s instead of 71 s.

On separate machines with disks of 3,000 operations a second (`small-resources`, one run each; other changes lie between them):

| Measured | `5152e847` | `3140f04e`, with the rows on eviction and checkpoints |
|---|---|---|
| Until empty; after the last switch | 162 s; 57 s, invalid | 151 s; 1.4 s, valid |
| Writes; reads for each copy and member, with the clients' | 5.5; 7.3 | 3.6; 8.2 |
| The source's push p99 during the drain | 3,666 ms | 154 ms |

The price is a longer log, and so a longer redo after a crash: with 200,000 resources it reached 1 GB, and 27,000 repositories were dirty.

The last row, with changes to the scheduler, took a source member from 324 to 252 system calls for each copy, and a destination member from 209 to 186 (one run each). Its gain in CPU time is within the noise.

## Not built

| Option | Reason |
|---|---|
| One call for a batch of whole procedures | Dispatch is about a tenth of the CPU time. A copy that blocks would hold its batch |
| Moving resources in disk order | It would merge discards, from 3 to under 1 (see the [earlier script](sweep-cost.md)). Writes are already 0.6, and the reads of different files do not merge |
| Reusing a finished read-back after a handover | Damage that follows it would go unnoticed |
| Skipping `config` if its change time is old | One read in eight, but a copied data directory or a power loss makes that time no proof |
| Checking a closed repository without opening its store | About 0.4 ms of 3 (estimated), for a second implementation of the guard |
| Stamps of volumes that survive a restart | A file system can lose a change time without a reboot |
| Counting the chunks that a member has sent as checked | One of a volume's four reads, and only if nothing writes it during the move |

## Wrong guesses

- That the unlinks' order caused the 12 to 27 writes for each copy. Deletion needs under one; the rest were flushes of pushes, by eviction and by checkpoints.
- That reserving three quarters of `storage.maxOpenReplicas` for dirty replicas would do. The full-size traffic dirties twice that many between two checkpoints.

## What stands in the way

A disk of 3,000 operations a second allows about 365 copies a second, because of the 8.2 reads. Fewer need a layout with fewer files and directories.
On fast disks the bound is a source member's 2 to 3 ms of CPU time for each copy, of which `unlink`, `rmdir`, `rename` and the cold reads are half.

Outside a drain, a checkpoint still takes all of a slow disk, at about 15 writes for each replica. Each of a flush's three `syncfs` rounds also writes the metadata in place.
Untried: spreading every large checkpoint, and a flush with one round. A repository that was never flushed is still written before its check, only to be deleted.
