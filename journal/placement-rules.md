# Placement rules

## The problem

`--namespace` and `--to` were not remembered. After twelve repositories of one tenant had been gathered in one namespace, the next creates and the next drain spread them again.

## Options

| Option | Outcome |
|---|---|
| Check in the gateway and the coordinator | A rename and a move can each be permitted and break the rule together. Only the directory orders them |
| A table of rules that `BeginMove` reads | One more read for each move, on the path that bounds the rate of small moves; and the scheduler needs its own copy |
| **Each namespace's record lists the prefixes that it excludes** | The guard already reads that record, and every node that knows the namespaces knows the rules. The record grows with the rules, hence the limit of 256 |

The rules and labels are one versioned record, from which those lists are derived. It is in the namespaces' backups before a change is acknowledged, and a recovery of the directory takes the later version.
Labels belong to an incarnation, because a reused name may run on other hosts.

All matching rules apply. With "the longest prefix wins", a rule for `eu/fast/` that asks for SSDs would silently drop the region.
A lost create returns as `recovered/NAME`, so that prefix is matched too. A resource that a rebuild names `recovered/ID` matches no rule of its former name.

A change of a rule or label is accepted although existing copies break it: an operator who has mislabelled a namespace must be able to correct that before draining it. The response and `audit` list the copies.

A run of small moves has one destination, and would end at each resource of another tenant. The driver therefore groups each page of candidates by the rules that match. The effect was not measured.

The dry run places the most restricted resources first. The first running drains did not, so unrestricted resources could fill the only destination of a later source's restricted ones.
Always preferring the least labelled destination would send everything to one unlabelled namespace among ten labelled ones. Each drain therefore records its restricted bytes at its start,
and a destination becomes the last resort for other names once those bytes exceed half of the space that their rule permits.
