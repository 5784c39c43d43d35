# Idle replicas of 0.1.0 had no `.keep` files after the upgrade

**Found by** an independent test by a model.

**Symptom.** `git multi-pack-index expire` deleted the packs of a replica that 0.1.0 had written, and clones got 503.

**Cause.** Only the maintenance of an open replica added the files, and an idle replica is first opened by its scrub.

**Fix.** A storage node adds them to every replica at its first start, before it opens any, and then writes the marker file `upgraded`.

**Test.** `ReplicaUpgradeTest`.

**Cost.** The first start lists one directory for each replica. Not measured.
