# A running gateway answers 503 for the names of a lost namespace

**Found by** an independent test by a model.

**Symptom.** After `directory rebuild --lost-namespace`, a request for a name in that namespace is held for 20 s and gets 503, where 404 is documented. Creating the name ends it.

**Cause.** A rebuilt directory has another id, and a gateway [keeps its cached routes](unlisted-repository-accepts-pushes.md) beside such a directory, because an erased one can serve as new.

**Fix.** The position of a directory now says whether it has read the namespaces, which an erased one has not. A gateway then drops the routes that it lacks. See [the reconciliation](../reconciliation.md).

**Test.** `LostNamespaceNameTest`.
