# A lost rename made both names answer 404

**Found by** an independent test by a model.

**Symptom.** After `node rebuild-group` of a directory member that lacked a rename, the directory routed the old name and the copy served only the new one.
`audit` reported nothing.

**Cause.** Nothing compared the two names.

**Fix.** The sweep, which already compares every copy with the directory, begins a rename to the name that the copy records. It reads the directory again
after the copy, so it cannot mistake a running rename. `audit` reports the repository until then, and the sweep does if the name is taken.

**Test.** `LaggingSurvivorTest.sweepRepeatsARenameThatTheDirectoryLost`.

**Cost.** None. The first fix left [a gap](rename-ignored-after-lost-renames.md).
