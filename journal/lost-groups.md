# Erased groups, and declaring a namespace lost

## The problem

Independent clients erased all three members of a group at 006c4ee and started them. The group formed again under its
name and answered as an empty one. An erased directory reported drains as COMPLETED, removed a namespace that held the
only copies, and gave out existing names. An erased namespace took new repositories, and its old names could never be
freed. Nothing was timed here; the options were compared by the cases that each gets wrong.

## What identifies an incarnation

| Option | Result |
|---|---|
| The Raft group id | Rejected: `node rebuild-group` changes it, so a rebuilt group would count as lost |
| A new random field in the member state | Rejected: groups from 0.1.0 lack it, and would have to agree on one |
| A hash of the initial voters' disk ids | Chosen: every member of every release already stores them, and a rebuild keeps them |

## How an erased group is recognised

A cluster from 0.1.0 has recorded no id, so comparing ids is not enough. One rule covers it: a namespace with an empty
log serves only after the directory confirms it. Then an erased namespace stays empty, and a namespace with any state
was once confirmed, so a directory without its record has lost state. The first plan kept the directory's id in a file on each
storage node; the backup in the namespace's log made that unnecessary.

An empty directory can be asked before any namespace reports. A timeout would answer wrongly when the namespaces are
down too, so it serves nothing until one registers. It registers the first only 1.5 s after its start, and only while no
node reports earlier use. An erased directory with only erased or new nodes around it cannot be told from a new cluster;
it becomes lost when an established namespace returns.

At first a restarted member waited 3 s for the directory's verdict and then served, so that no restart depended on the
directory. Returning disks and a gateway that were both cut off from the directory could then acknowledge a push to a copy
that had been given up. Now a member serves clients only with a verdict, which it also takes from another member. A rolling
restart therefore needs no directory, and a restart of all members at once does (`CutOffGatewayTest`).

## Members that are only cut off

Members that never stopped cannot tell a partition from an outage of the directory, and kept acknowledging writes after the declaration.

| Option | Result |
|---|---|
| A lease from the directory | Rejected: it stops every namespace during an outage of the directory |
| A flag that says that the members have stopped | Rejected: lost hosts are silent too, so operators would always pass it |
| Every gateway confirms that it no longer uses the namespace | Chosen: a write needs a gateway, and gateways can be listed |

Heartbeats expire, so the directory's log registers each gateway, and only `node remove` unregisters one. The confirmation is needed even from a
connected gateway, because a PENDING resource keeps its route. Not covered: a gateway that was cut off before its first heartbeat was committed, or
since before a rebuild; an operator who removes one that still runs; and a request that was sent before the confirmation. Since 0.3.0, only the removed gateway and a backup of 0.2.0 remain.

## An erased directory after a replacement

An empty group forms only when all of its `peers` answer, and a replaced one never does. Rewriting `peers` in `cluster configure` was rejected: with
three replacements planned at once, the new nodes would know no old member. `directoryAddresses` already lists the current members, so an empty
directory forms from those, provided that they are as many as its peers and include the node itself. It still adopts the group of any peer.
A directory that was left with two members by `node remove` still needs an edit of `peers`. So does a namespace that should form again on erased disks. Both were [fixed later](bugs/replaced-member-blocks-lost-namespace.md).

## Recovering from an old copy

| Option | Result |
|---|---|
| Reactivate the old copy | Rejected: gateways never lower an epoch, and `Seal` would no longer be permanent |
| Clone it through a gateway into a new resource | Rejected: a second copy path with the limits of a push, and every token for the resource breaks |
| A move under a new epoch that copies the old copy | Chosen: it reuses the transfer, its checks and the coordinator's retries |

Keeping the resource id has a hazard: an attachment number moves with a volume, so an attached client would continue on
older blocks. `Recover` raises the number by 2^24 for each epoch that it skips. A retired copy also reports all receipts as
evicted, which would refuse every later write, so the recovery supplies an empty history.

## Checked

A cluster was written by 0.1.0 and stopped, one namespace was erased, and the new build was started. The namespace was
LOST although no incarnation had been recorded. `declare-lost` recovered one repository from its old copy, 21 s old, and
freed the other name. In the same run, 3 files of a drained and swept namespace still held a pushed ref name before
`namespace remove`, and none after it.

## The rules in 0.4.0

After `DeclareLost`, the surviving end decides each open move. An unsealed source records `Abort`. A verified destination records
`Recover`, which activates it without a `Seal`; any other records `Discard`. An old copy is recovered by a move under a new epoch.

A member's bulk copy can be ahead of the verified version, and would skip the next writes. So `Recover` waits until every member reports
the record's version. If a replica is ahead, the others copy it one at a time, and `FastForward` then raises the record to it.
