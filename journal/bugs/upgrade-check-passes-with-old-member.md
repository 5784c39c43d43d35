# The upgrade's last check passed while members ran 0.2.0

**Found by** an independent test by a model.

**Symptom.** The manual ended an upgrade at `rebuildable: yes`, which `directory show` prints throughout an upgrade from 0.2.0.

**Cause.** The step was written for the upgrade from 0.1.0. `rebuildable` is right: a backup at feature level 2 can be rebuilt from.

**Fix.** The step also checks each node's version and each group's feature level, which the commands already show.

**Test.** None, because only the manual changed.

**Cost.** None.
