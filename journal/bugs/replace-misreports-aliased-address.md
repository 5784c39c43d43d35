# replace-misreports-aliased-address

**Found by** an independent test by a model.

**Symptom.** `node replace` and `node add` succeeded but exited with 1, saying that the new node was removed, if `--new-address` was
another spelling of the address that the node advertises.

**Cause.** The group records the advertised address, and the gateway looked for the typed one among the members.

**Fix.** The gateway asks the new node for its advertised address. Comparing only ids would miss the removal of a new node that has the
id of the one that it replaces.

**Test.** `NodeRoutesTest` fails without the fix.

**Cost.** One more status call.
