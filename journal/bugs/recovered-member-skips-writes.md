# recovered-member-skips-writes

**Found by** an independent test by a model.

**Symptom.** The source of a volume's move was declared lost. The recovered copy acknowledged 60 writes, of which 18 read
as zeros once another member led.

**Cause.** Each member's bulk copy ends at its own version, and `Verify` records at most 4 MiB of changes after the lowest.
`Recover` activated the copy at that version, so a member that was ahead skipped the new writes as a redo.

**What `Seal` and `Activate` establish**, and what takes their place:

| Condition | For `Recover` |
|---|---|
| No replica is ahead of the record, and no bulk copy is still running | The leader proposes it only if every member reports the record's version (`RecoveryRules`). A copy of an old copy is exempt, because its source never changes |
| A majority holds the content | The same reports |
| The last import is that of the content | [recovered-copy-claims-missing-imports](recovered-copy-claims-missing-imports.md) |
| `closed` and the name are current | [recovery-deletes-restored-repository](recovery-deletes-restored-repository.md), [recovered-repository-answers-404](recovered-repository-answers-404.md) |
| The former client is fenced | `Recover` already raised the attachment |
| Receipts cover every replay | `FastForward` marks those up to its version as evicted |
| The source accepts no write | The gateways' confirmations of `declare-lost` |

**Fix.** If a member is ahead, the others copy its replica, one at a time, and `FastForward` then takes the record to its version
and digest. That also saves the acknowledged writes that only it had.

The first fix advanced the record first. If the only newest replica was then lost, no replica had the record's version, and the recovery never finished.

**Rejected.** Discarding the replicas that are ahead leaves one replica, and less data. Jumping to a version that no replica
can have needs no report, but every store assumes consecutive versions.

**Test.** `LostSourceTest` fails without the fix, and `LostNewestReplicaTest` with the first one; `RecoveryRulesTest` has the decisions. In the original case all members now
have the record's version, and no write is missing.

**Cost.** A new entry, and a field of the restore request, at feature level 3. Recovering an open move's destination needs all of its members, and is PENDING
with the member's name until then.
