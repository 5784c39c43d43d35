# A volume named `recovered/ID` could not be attached

**Found by** an independent test by a model, as a lead from reading.

**Symptom.** After a directory rebuild had given a volume a substitute for a taken name, every attach was refused.

**Cause.** [The substitute is written to the copy](second-rebuild-swaps-names.md) as a rename. A renamed copy refuses requests without `expected_name`, which come from gateways that know no renames, and an attach and a new session had none.

**Fix.** Both send the field, as every other volume request does.

**Test.** `LostEntriesTest.volumeWithASubstituteNameCanBeAttached`.

**Cost.** None.
