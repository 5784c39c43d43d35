# A rebuild gave up a namespace whose member ran with its data

**Found by** an independent test by a model.

**Symptom.** `directory rebuild --lost-namespace` fenced a namespace for ever although one member was running, and `declare-lost` then skipped its own
check.

**Cause.** The rebuild asked only whether the namespace had a leader. `declare-lost` asked each member, but took every error for a stopped one.

**Fix.** Both commands use `MemberProbe`, which asks each member and reads the heartbeats. A member that is starting, answers with an error or has
other credentials has not stopped. One that is silent still counts as gone, as a partition or a powered-off host looks the same. A namespace whose
leader runs 0.1.0 is reported as needing its upgrade.

**Tests.** `MemberProbeTest`, `RebuildWithLostNamespaceTest`.

**Cost.** By its timeouts, a rebuild waits up to 13 s longer for each lost namespace.
