# export-drops-lost-refs

**Found by** a model's review of [export-rewinds-recovered-backup](export-rewinds-recovered-backup.md).

**Symptom.** `node rebuild-group` lost a tag of an existing commit. The next `repo export` deleted it from the bare backup, its only copy, without a warning.

**Cause.** The exporter knew of a recovery only from a missing object or a new epoch. A forced recovery of a group starts no epoch, and this write added no object.

**Fix.** The API shows the id of the log's history with each copy; the feed already uses that id. The export records it, from a request before and one after the listing of the refs.
If the id of that copy has changed, the next update archives the export and warns, as after `declare-lost`.

The id is unknown once the sweep has deleted that copy, while its namespace does not answer, and with 0.2.0. The update then keeps the previous HEAD and refs in a file, since the repository has their objects.
Archiving the export in that case too would copy every export once after each move, with a false warning.

**Test.** `RolledBackExportTest`. Four of its five cases failed without the fix; the fifth checks that a restart and a move preserve nothing.

**Cost.** One field in a storage response and in the API, and one file in each export. The first update, and the first after a move or a recovery, sends two more requests (not measured).
The first change after a forced recovery copies the export even if nothing was lost. A move usually leaves one list of refs in the export, and so does each update through a gateway of 0.2.0.
