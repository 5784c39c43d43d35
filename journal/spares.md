# Replacing dead members from spares

## The problem

A killed follower stayed in its group, and `namespace list`, `audit` and the critical alert counted it. The clean restart of a second member then made the namespace unavailable.

## Decisions

**The automation only adds a learner.** The group's existing replacement removes the old member once the new one holds every copy, and never without a majority. So a wrong guess costs a spare and a copy, and loses nothing.

**The spare pulls its assignment.** The directory records it in the namespace's record, under guards for one replacement in each group, one use of each spare and the cluster's limit. A call from the coordinator to the spare would need its own recovery
after a crash between the two steps. The same lookup lets a former spare with an erased disk find that it is a member.

**Silence is timed in the coordinators' memory.** A time in the directory would survive restarts, but would also count an outage of the whole cluster: the last member to boot would be replaced at once.
The timer runs only while the other two members report, and the coordinator calls the member before it acts. A member that sends heartbeats but is never ready is left to the operator, since it may be catching up.

**A limit on concurrent replacements alone does not stop a storm:** after the loss of a zone it would use up the spares two at a time. Nothing begins while more than three members, and more than a tenth, are silent. Both numbers are judgements.

**Former members are recorded by the registration**, so manual removals are covered too. Their namespace can still become EMPTY, which describes its current members; the status names the unchecked disks, and their hosts are never listed as empty.

## What failed

The first version forgot a spare that died after it had stored its assignment and before it had joined. It was then neither a spare nor a member, and `cluster up` waited for it. An abandoned spare is now listed as unchecked.

A directory rebuild within a second of the assignment lost it, because the backup lags. The spare had become a storage node that no record named. Waiting for the backup would not cover a directory that loses entries.
Such a node now reports that it is unused, and is the first choice for its namespace. The first attempt used a flag, and the coordinator then called an empty address for ever: a storage node's heartbeat has none.
A rebuild also lists a member as former if the heartbeats show that it has left since the backup.

Directory members are not replaced: their addresses are in every node's configuration.
