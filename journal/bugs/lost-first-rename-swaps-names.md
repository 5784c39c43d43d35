# A lost first rename gave a name to its former owner

**Found by** an independent test by a model.

**Symptom.** A namespace's survivor lacked a repository's first rename. Nothing reported it, and a later `directory rebuild` restored the former name, although another repository had taken it.

**Cause.** The sweep compared names only for copies that had been renamed, because the others serve under any name. A rebuild trusts every copy's name.

**Fix.** If the directory has recorded a rename and the copy none, the sweep writes the directory's name to the copy.

**Test.** `LostEntriesTest.sweepRepeatsAFirstRenameThatTheNamespaceLost`.

**Cost.** None. The repair needs a sweep between the two recoveries, as for any lost rename.
