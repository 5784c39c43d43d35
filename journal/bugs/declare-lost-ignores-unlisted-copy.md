# `declare-lost` ignores an unlisted copy

**Found by** an independent test by a model.

**Symptom.** `node rebuild-group` of the directory lost a move whose source had been erased. `declare-lost --dry-run` reported "LOST: no other namespace has a copy", although the destination had every write. The runbook then led to a backup.
Since [gateways follow the recovered directory](two-rebuilt-groups-split-repository.md), running ones no longer serve that copy either.

**Cause.** The command considers only the copies that the directory lists.

**Fix.** The recovered directory lists the copy before it serves, and `declare-lost` settles nothing while another namespace is unread. See [the reconciliation](../reconciliation.md).

**Test.** `UnlistedCopyLossTest`.
