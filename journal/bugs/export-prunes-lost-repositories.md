# export-prunes-lost-repositories

**Found by** an independent test by a model.

**Symptom.** After `declare-lost`, a scheduled `repo export --prune` archived the only copies of the LOST repositories, and a
restore exited with 0 without them. The data stays in the archive.

**Cause.** The exporter took every absent id for a deletion, unless the cluster had none of the exports' ids.

**Fix.** The exporter needs evidence of a deletion. The directory's permanent record of a purged repository keeps its `closed` flag, which a loss does not set, and
`GET /repositories/deletion` returns it. Any other absent id is treated like another cluster's. The flag is cleared before a `repo restore` is acknowledged.

**Test.** `PurgedDestinationTest.pruneArchivesAPurgedRepositoryButNoLostOne`.

**Cost.** A new API route, and a request for each export that is to be archived. `--prune` leaves the export of a purged repository, with a warning, through a gateway of 0.2.0, or if the purge preceded a `directory rebuild`.
