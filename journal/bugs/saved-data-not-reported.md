# Nothing reported the data in `saved/`

**Found by** an audit of the docs against the code, by a model.

**Symptom.** A node's `saved/` can hold the only copy of another program's blocks. `audit` did not list it, a drain was EMPTY, "safe to switch off", and `namespace remove` succeeded.

**Cause.** A member's scan of its disk read only `copies/` and `quarantine/`.

**Fix.** The scan lists `saved/` too. `audit`, `sweep run` and the console show its entries as `saved`, and each prevents EMPTY and `namespace remove`, as a `.saved-RANDOM` replica does.
They have their own list and count, because a repair of plain disk damage explains most of them: they raise no alert for unexplained data, and delay no drain's moves.

**Test.** `SavedDataTest`, and `NamespaceContentsTest.savedDataPreventsOnlyRemoval`.

**Cost.** After a repair of a volume, an operator must clear `saved/` before the namespace can be removed. A sweep's report has two more fields. A gateway of 0.2.0 ignores them.
