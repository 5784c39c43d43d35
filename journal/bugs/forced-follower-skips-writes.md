# After a forced recovery, a follower skipped new writes

**Found by** a model that reviewed the fix of [replica-ahead-refuses-writes](replica-ahead-refuses-writes.md), which checks only the leader's replicas.

**Symptom.** One member was lost, the disk of another was rolled back, and the third had copied replicas in an unfinished state transfer. After `node force-recover`, the third
acknowledged new pushes, but its replica lacked them and kept the lost ones. It reported no fault.

**Cause.** A replica skips the changes up to its version as a redo, and the new history gave those versions to other writes. In the same way, a member that had
installed the checkpoint, but whose log had not yet followed, voted for a log that ended below it and skipped the new entries.

**Fix.** A restore from another member leaves a marker with the Raft term, until the record has reached the replica (`RestoreMarkers`). If a write or a state transfer of a later history finds the replica still ahead,
the replica becomes unusable and is restored in place, even to a lower version (`ReplicaHistory`). Until then it serves no snapshot.
A member whose checkpoint is ahead of its log does not vote for a candidate that lacks those entries; its log asks for `node rebuild-group`, which keeps them.

**Rejected.** Discarding such replicas at the first entry of the new history: the member may yet lead and advance the records, and then has the only copy of that version.
Asking every member before the first write: the third may be down.

**Test.** `InterruptedTransferForceTest`: with the new writes arriving through the log, after a second transfer, and with the checkpoint installed.

**Cost.** A new directory, `restored`, and one directory sync for each restore of an existing replica; not measured. After a forced recovery that lost nothing, an unfinished
transfer compares its replicas with the leader's again, and they are unusable until then. A replica that an earlier release restored has no marker.
