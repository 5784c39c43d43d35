# One ledger for disk space

## Problem

Nine predicates of `DiskSpace` and five of `ReplicaFiles` each had their own thresholds over a sampled value. Volume writes in flight and merges were counted in two private counters that did not see each other,
and pushes in flight were not counted. A committed volume write needed space to be applied, so several fixes served data that could not be.

## Design

| Part | What it replaces |
|---|---|
| Four priorities, each with a floor of bytes and of inodes | The thresholds. A caller asks `hasSpace`, `checkSpace` or `tryReserve` with its priority |
| Every write with content reserves twice its size before its proposal; a merge reserves its output | `WriteCharges` and the merges' counter |
| An applied change counts as unflushed usage until it is written; a volume counts only the holes that it fills | The size of a memory pool, which also counted overwrites |
| [Applying needs no space](volume-write-back.md) | The overlay for reads, and the exception for volumes that move out |
| Members report whether they can append | A follower's assumption that it is needed whenever a majority is below the reserve |

The levels and their values are unchanged. A reservation delays other reservations, but only a measurement reports a namespace as full, because reservations are upper bounds.

## Not built

| Option | Why not |
|---|---|
| A ballast file, released for an entry that the majority waits for | It only narrows [uncommitted-write-blocks-full-namespace](bugs/uncommitted-write-blocks-full-namespace.md): the admitted writes can exceed any affordable ballast, and the program that filled the disk can take what is released |
| Reservations for inbound moves on the nodes | The planner counts them against the reported space, which would then include them twice |
| Allocating for `NO_HOLE` | A move copies only non-zero chunks, so the allocation would have to become versioned state |

## Held writes

In `full-source-short` at `8125d71e`, the source's members together received 287 MiB/s before the drain and 248 during it, against 8 MiB/s sent before it: each held write was sent whole every 100 ms.
After such a refusal the gateway now sends attempts without a body and without a known version, which can never be applied, until storage has space or the copy has moved.
Storage invites these probes, so an older node gets none, and neither does a refused trim, which needs less space.

In that run the source was empty after 9.3 s, but its volumes' writes waited up to 7.5 s, against a target of 5. The busy volume of 128 MiB started after 0.7 s and took 6.6 s, beside 20 other moves.

## The rules in 0.4.0

| Free space of a member | Behavior |
|---|---|
| Below twice `storage.reservedSpace` | It keeps at most a quarter of the reserve as log for a lagging member |
| Below `storage.reservedSpace` | It refuses inbound moves and hands over leadership. If a majority lacks space, writes are refused; reads, deletions, trims and outbound moves continue |
| Below half of that, 256 MiB at most | It accepts no entry with content, and lags until space returns. While a majority is full, it accepts those that leave the next level, or 1 MiB if the others cannot commit them |
| Below a quarter of that | Its replica writes and checkpoints wait, and reads and moves get unflushed pushes and volume writes from memory. As the leader it also refuses trims. A volume's old copy is still flushed if that leaves 1 MiB |
| None | Its log waits, and resumes when space returns |

For the reserve, an unflushed repository counts as 40 KiB if it is new and 16 KiB otherwise, plus its pushes, and a volume as the holes that its writes in memory will fill. A checkpoint starts once that takes half of the space above the reserve.
Before its proposal, a write reserves twice its size, for the log and the replica, from the leader and the followers that a majority needs. Once such writes would use a quarter of the reserve, further ones are retried.
Free inodes have the reserve's levels too, with one inode reserved per 16 KiB. A push that fits on no majority is refused without a replay,
and its files are deleted. A pack merge that might use the reserve is postponed.
