# configure-refuses-corrected-topology

**Found by** an independent test by a model.

**Symptom.** `cluster configure` refused a corrected topology, because its previous output held a setting (`15M`) that only 0.1.0
accepts.

**Cause.** It loaded and validated the whole previous file, only to compare the peers.

**Fix.** It reads the peers alone.

**Test.** `DeploymentTest.repeatReplacesASettingThatIsNoLongerValid` fails without the fix. The original case passes.

**Cost.** None.
