# audit-log-misses-deletion

**Found by** an independent test by a model.

**Symptom.** A delete during an outage of the directory took effect, and the audit log had no event of it. Close, restore, reopen,
set-head and the node commands had the same fault, and a requested sweep had no event with its token.

**Cause.** The gateway recorded the event after the action, and only logged a failure to do so. A crash between the two lost it too.

**Fix.** `AuditRecorder` makes the event durable before the action: in the directory, or after 2 s without an answer in a file of the
gateway, which forwards it later under the same request id. A failed action gets a second event, `ACTION.failed`.

| Option | Verdict |
|---|---|
| Refuse the action unless the directory has its event | Not built. `force-recover` must work without the directory, and a restore should |
| Always queue the event on the gateway | Not built. A gateway that loses its disk would lose events while the directory is healthy |
| Store the event in the namespace's entry | Not built. Node commands have no such entry, and a purge or a lost namespace would drop it |

An event is still lost if its gateway's disk is lost before the directory returns; a second copy on another node was not tried.
`AuditRecorderTest.eventOfAnOutageSurvivesTheLossOfTheGatewayDisk` is expected to fail. `node rebuild-group` and `force-recover --config` use no gateway and leave no event, which no test shows.
A delete whose `closed` hint the directory has
not taken still answers 503 with "has taken effect; repeat the request", because listings and the sweep need that hint.

**Tests.** `AuditOutageTest` kills the gateway before the directory returns. `AuditRecorderTest` covers a crash during the action, a lost
answer and a failed disk. The original case passes.

**Cost.** No command needs the directory that did not before. Without it, each of these actions begins 2 s later. A gateway now has
durable files, and a refused action has two events where it had none.
