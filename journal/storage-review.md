# Review of the storage node's recovery paths

The storage node ran the demo but had no tests of its own. It was read for lost writes, erased
evidence, stalls and leaks. A scripted test on real processes was then written for each of the first
four suspicions and run against the unchanged code; all four failed as predicted. The tests are in
`dev.mover.faults.recovery`.

## A cutover to a copy that no member held

A destination that has lost track of the source's changes repeats its bulk copy. A volume's restore
first deletes the state file, on all three members at once, while the log still records the copy as
verified. If that restore failed and the next source leader still had the changes in memory, `Append`
succeeded, then `Seal` and `Activate`. `failedSecondBulkCopyIsCompletedBeforeCutover` reached SWITCHED
with 0 of 3 complete replicas. Only the old copy had the data.

| Option | Verdict |
|---|---|
| Repair from the old copy | Treats the symptom, and fails once an attach has raised the version |
| Append only if the leader's replica is complete | Shows one replica, not a majority |
| A log entry that withdraws `Verify` | Sound, but a new transition and one more commit |
| Append only if this leader's last bulk copy ended in a `Verify` in its current term | Chosen. A new destination leader repeats the restore, which copies only the difference |

Only the last was built at first. [The log entry](restage.md) later replaced it.

## Erased divergence

| Cause | Before the fix | Fix |
|---|---|---|
| Damage found before `Seal` is repaired. During redo the record is still ACTIVE, so an old copy that failed to open counted as such | A volume's data file with appended bytes was repaired and deleted | Only a ready member's finding counts as before `Seal` |
| Catch-up restored a lagging old copy without looking at it | A ref added on the lagging member was overwritten, and the copy deleted | The replica is first verified at its own flushed version |
| `Retire` did not flush, so redo could overwrite a modification of the last writes | Not reproduced | `Retire` starts a flush |

The first version of the second fix used the member's own record to date the damage. That is wrong for
a member that was partitioned instead of restarted: it is ready, and has not applied `Seal`.

Treating all damage in a sealed copy as divergence would be simpler. It was rejected because a bad source
replica is found by the copy just before `Seal`, so most such moves would need an operator.

## Stalls and leaks

| Finding | Evidence | Fix |
|---|---|---|
| After a crash before the unlink, redo created the replica again. Its rename failed on the name in `trash/`, which stopped every deletion on that node for good | Reproduced | Empty the trash first |
| A write whose entry `Pause` rejected is proposed again. If the log was truncated in between, its payload was deleted everywhere, and no follower could append the new entry | Read; unit test | The leader holds the payloads of writes in progress |
| Payloads of refused writes stayed for an hour, one for each replay | Read | Five minutes, which the hold makes safe |
| After a failed fsync, a repository's restore verified small packs from the page cache and kept them | Read; test | The unsynced packs are deleted |
| A restart forgot detected damage, because the check only opened the replica | Read; test | It verifies the content |
| A node restarted more often than `scrub.interval` never scrubbed | Read | The first scrub starts within an hour |
| A repeated bulk copy stopped log truncation for as long as it ran | Read | The flush before the restore counts |
| A checkpoint with a valid checksum and a false copy count filled the heap | Read; unit test | Refused |
| Catch-up dated a copy by the leader's checkpoint, and so overwrote a modified copy that was sealed later | Read; test | The snapshot's source sends its current record |

## Suspected, and found correct

A volume's files run ahead of its state file, so a member killed with unflushed writes that misses a
whole move looked likely to report a false divergence. It does not: catch-up sees the `dirty` marker and rehashes.

## Known limits

- That marker also makes the replica unverifiable. A modification of a volume's old copy is overwritten
  if the member both crashed with unflushed writes to it and fell behind the truncated log.
- A repair needs one undamaged replica. Three replicas with different damaged chunks are not merged.
- `scrub.maxBandwidth` is an average: each replica is read at full speed, followed by a delay.
- The tests inject fsync failures at failpoints, so the kernel drops no pages.
