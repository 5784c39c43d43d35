# witness-fsync-halts-gateway

**Found by** an independent test by a model, of the fix named below.

**Symptom.** A failed fsync of the file `witness` halted gateways and coordinators, which store no data.

**Cause.** A regression of [the witnesses](rolled-back-disks-serve-older-data.md): the file was written like durable state.

**Fix.** That write only fails, and is repeated a second later.

**Test.** `SyncFailureTest.aGatewayOutlivesAFailedFsyncOfItsWitnessFile`.

**Cost.** None.
