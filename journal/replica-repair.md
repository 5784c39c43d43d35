# A state machine for replicas, and faults that every member shares

## Problem

Repair assumed one clean replica. Clients found four cases without one, or with no way to use it: a destination damaged on
every member and then written; a change whose apply threw on every member, halting all three, and again in redo; a clone that
held the replica's lock against its repair; and a read that failed on the leader beside two intact followers. The decisions
were spread over five classes, which no simulator ran.

`ReplicaState` is now one immutable value with every decision. One volatile reference replaces the record, the fault and the
two flushed versions. The locks that remain only order calls to the store.

## Repair from the old copy after later writes

Once the writes are flushed and the log is truncated, the only place that has them is the damaged replica.

| Option | Verdict |
|---|---|
| Keep the log until the destination is checked again after `Activate` | A full read of every moved and written replica before the next checkpoint, and it misses damage just after that check. Not built |
| A durable journal of each moved copy's changes until its old copy is deleted | It survives any damage, but writes everything twice for the retention, on the hot path of a drain. Not built |
| Patch the damaged chunks in place from the old copy | A move merges small packs, so the old copy need not have an equal pack. Not built |
| Rebase: restore the old copy beside the replica, add what differs, check the digest, swap | Chosen. It costs nothing until it is needed, and the damaged files are untouched until their replacement is verified |

A rebase needs space for a second replica, and the later writes and the state file intact on one member. For a repository the
unit is the pack. A merge never takes a damaged pack, so damage that precedes the writes is always left behind.

A rebase cannot repair the same damage on every member to a pack that already mixes old and new objects, and a patch by
chunks cannot use a member that merged its packs differently. A merge copies each entry's compressed data, though, so
`EntryPatcher` fetches that data by object id from a member or the old copy, encodes the header again, and writes the entry
if it passes the CRC-32 in the local index. A damaged index is [rebuilt](bugs/merged-pack-unrepairable.md).

## A change that cannot be applied

Applied changes leave the queue in memory, and a repository keeps them only in its open store. After a failure the store is
therefore reopened and the changes are read from the log again, which `RetainedLog` filters with the copy's own guards. A
failure inside a flush still halts the node if it may be a failed fsync, which Java reports as a plain `IOException`.

## Reads

Recording each request for a retry on another member would cost every read a copy. A read that meets damage before its first
byte is answered with `RETRY` instead, and the gateway's replay is forwarded, since the replica now has a fault.

Revoking a slow clone's handle would have failed the clone. A repository's reads hold no handle at all: closing the store opens
the packs that they retain. A volume's read gives up its handle while it writes to the client, and fails if the store was replaced.

## What the simulator found

`ReplicaSimulation` runs three `ReplicaState`s on simulated files, with crashes, dropped changes, failing applies, damage,
deleted files and modified old copies. The shell around the decisions is a model, not the storage node's code.

With the first rules, 10 of 3,000 seeds lost a write. In the three that were read, two members that had only dropped changes
restored at the same time from the third, whose damage was undetected; a restore leaves the files incomplete until it ends. The
wrong guess was that only a corrupt replica needs a verified source. Now any replica that still opens does, and it tries its own
log first. Seeds 1 to 20,000 then passed.

Each mutation below was applied to a copy of `ReplicaState`, and run on seeds 1 to 500 (measured).

| Mutation | Failing seeds | Most frequent violation |
|---|---|---|
| The log is truncated without a flush | 162 | no log and no replica holds a write |
| A faulty replica never keeps the log | 100 | the same |
| One peer's report releases the log | 6 | the same |
| The source of a restore is not verified | 12 | the same |
| A restore may lower the version | 219 | a restore lowered a version |
| No rebase | 173 | a replica was not repaired |
| No repair from the old copy | 174 | the same |
| No repair from the log | 65 | the same |
| Damage in an old copy is repaired | 77 | a modified old copy was overwritten |
| A member trusts its record during redo | 2 | the same |
| A modified old copy is reported as missing | 65 | a modified old copy was deleted |

Six more failed no seed, because another rule or source covers for them within the simulated faults: a peer's report counts at
any version; no patches; a restore ignores the redo base; a missing change counts as corruption; an old copy that awaits repair
gives a final report; an empty replica is created without all changes. `ReplicaStateTest` has an assertion for each.

## A pack whose path is a directory

The first fix matched `Is a directory`, and the test still hung: packs are opened with `O_DIRECT`, which fails with `EINVAL`. Any
error that names a local path now counts, unless it concerns the whole node, such as `ENOSPC`.

## A leader whose restore is interrupted

`DamagedLeaderTest` failed now and then: a volume write got `EIO` after 120 s, although two members were intact. A restore first deletes
the replica's state file, so one that fails afterwards turns a damaged replica that served into one that cannot. The leader handed over
only while a restore received bytes, and this one received none.

The first fix compared `isUsable` before and after the restore, and never fired: the fault stays DAMAGED until the next open. The repairer
now opens the replica after every failed repair, and hands over if that fails. A test that waits for the deletion before it writes failed without this, with the same error.
The target must report no repair of its own, because two members with different faulty replicas would otherwise hand over to each other every second.

## The rules in 0.4.0

A change that cannot be applied faults only its replica, and pins the log until that is repaired. A failed fsync halts the node, except in the sync at its start, of `witness` and of a queued audit event.
A leader that lacks a replica, during a repair or after a move that switched without it, lets a member without faults lead: after 2 s, or within 0.5 s of a client's request. If each member lacks another requested replica, they take turns of 2 s.
A repair of corruption waits until the leader confirms that the copy is not sealed, because an old copy is repaired only of damage that preceded `Seal`.
Only a check of all bytes and links clears a fault. Damaged tombstones are repaired from another member, whether the scrub, a lookup or a start finds them.

A replica with a changed ref, or with files but no readable state, is first saved beside itself as `ID-EPOCH.saved-RANDOM`. Every sweep reports
that directory as unexplained, and none deletes it. The repair of a volume saves the unexpected chunks that it overwrites in `saved/`, and the scrub an edited `config`
that it rewrites. If what a volume's repair must save exceeds 1 MiB and does not fit above the reserve, it writes nothing and logs the size. Free that space, or move the replica's directory to another file system.
An old copy that cannot be read, or that no member can repair, is DIVERGED.
