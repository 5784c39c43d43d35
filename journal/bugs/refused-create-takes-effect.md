# A request was refused although it had taken effect

**Found by** an independent test by a model, with a history checker.

**Symptom.** The directory was erased during a create, a rename or a `move release`. The answer was 409, but the operation was in effect after `directory rebuild`.

**Cause.** The gateway reported the directory's LOST as a refusal, even after an earlier command of the request had been accepted or an attempt had gone unanswered.

**Fix.** Every API handler runs in `DirectoryCalls.runHandler`, which answers LOST with 503 once the directory has accepted a command of the request.
`GroupClient.callMutation`, which sends the directory's commands, keeps the unknown outcome of an earlier attempt.

**Tests.** `InterruptedRequestTest` and `GroupClientTest.lostStateRefusesAMutationOnlyIfNoAttemptHadAnUnknownOutcome`.

**Cost.** A command that first meets a closed connection to an erased directory can get 503 instead of 409. Both messages name the loss.
