# A repository was recovered under a lower epoch than its last

**Found by** an independent test by a model.

**Symptom.** After a rebuild with a lost namespace and `declare-lost`, running gateways kept their cached route into the lost namespace until they
restarted.

**Cause.** The epoch floor came from the existing copies of the surviving namespaces. The latest epochs were known only to tombstones and the lost
namespace, and a gateway never lowers a cached epoch.

**Fix.** A rebuild with a lost namespace adds 1,000,000 to the floor, which covers that many unknown moves of one resource. Reading the tombstones
would not have been enough, since moves between two lost namespaces leave none.

**Tests.** `BackupServiceTest`.

**Cost.** Larger epoch numbers after such a rebuild.
