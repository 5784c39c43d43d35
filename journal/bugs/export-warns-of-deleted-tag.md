# An export from 0.1.0 took a deleted tag for a rollback

**Found by** an independent test by a model, as a lead; reproduced against a cluster of 0.1.0.

**Symptom.** After the deletion of an annotated tag, `repo export` warned that the repository was rolled back, and archived the previous version. A lightweight tag did not cause it.

**Cause.** The exporter asked for the previous objects as haves, and 0.1.0 acknowledges only commits.

**Fix.** It sends them as wants of a negotiation that ends without a pack. Every release refuses a missing want with `not our ref`.

**Test.** `FetchClientTest` fails without the fix. `RolledBackExportTest` still finds a real rollback.

**Cost.** None.
