# `declare-lost` ignores an unlisted copy

**Found by** an independent test by a model.

**Symptom.** `node rebuild-group` of the directory lost a move whose source had been erased. `declare-lost --dry-run` reported "LOST: no other namespace has a copy", although the destination had every write. The runbook then led to a backup.
Since [gateways follow the recovered directory](two-rebuilt-groups-split-repository.md), running ones no longer serve that copy either.

**Cause.** The command considers only the copies that the directory lists.

**Open.** The detail now says only what the directory lists, and the runbook checks `audit` first. Listing the copy again was not tried; it is what [lost-move-hides-destination](lost-move-hides-destination.md) needs too. No copy is deleted.

**Test.** `UnlistedCopyLossTest` is expected to fail.
