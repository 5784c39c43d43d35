# follow-stays-with-cut-off-gateway

**Found by** an independent test by a model.

**Symptom.** With two gateways, `repo import --follow` stayed with the one that could not reach storage, and mirrored nothing.

**Cause.** Only an API request's 503 changed the gateway, and the importer got it on its git requests.

**Fix.** After a 502, 503, 504 or a timeout, the import of that repository is repeated through the next gateway, once for each. That also serves a single run.

**Test.** `ImportRaceTest.leavesAGatewayThatCannotReachTheRepository`.

**Cost.** While a namespace is down, each of its repositories fails after one attempt for each gateway.
