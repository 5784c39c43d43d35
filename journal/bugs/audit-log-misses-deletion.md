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

**Second fix.** That left one copy of a queued event, and no event of `node rebuild-group` and `force-recover --config`, which use no gateway.
Storage and directory nodes now have the same `AuditQueue`. The gateway also stores a queued event on the members of the namespace that the action needs,
or on three storage nodes for other actions. The two commands store theirs on the recovered node. A node command never depends on its event: if no disk takes it, it proceeds with a warning.

A delete whose `closed` hint the directory has
not taken still answers 503 with "has taken effect; repeat the request", because listings and the sweep need that hint.

**Tests.** `AuditOutageTest` kills the gateway before the directory returns. `AuditRecorderTest` covers a crash during the action, a lost
answer and a failed disk. The original case passes.
`AuditOutageTest` also erases the gateway's disk during the outage, and runs both commands on a directory without a majority; both cases fail without the second fix.

**Cost.** No command needs the directory that did not before. Without it, each of these actions begins 2 s later. A gateway now has
durable files, and a refused action has two events where it had none. Without the directory, a delete whose namespace is unreachable is refused at once instead of held,
and a silent member delays it by 2 s more. Members of 0.2.0 store no event.
