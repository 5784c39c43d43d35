# declare-lost-repeat-omits-losses

**Found by** an independent test by a model.

**Symptom.** If the gateway died during `declare-lost`, or a resource was PENDING, the repeat listed only the unsettled resources. After
a crash no report named those that were deleted or rolled back.

**Cause.** The report existed only in the response, and a settled resource has no copy in the namespace by which to find it.

**Fix.** `DropLostCopies` stores the resource's outcome, and every report includes the stored ones. A repeat after the namespace's
removal returns them too, unless nodes with empty disks have taken its name. They are kept until a later incarnation is declared lost
or removed. A rebuild loses them, as it does the audit log.

**Tests.** `ErasedNamespaceTest` and `RemovalTransitionsTest.firstSettlementIsKeptUntilAnotherIncarnationIsFenced`. The original case
passes.

**Cost.** One record for each resource of a lost namespace, at feature level 3.
