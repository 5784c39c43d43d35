# The policy and the pre-receive webhook

Any write token could rewind `main`, overwrite `refs/pull/*`, or push a tree with `.git/config`. A repository with 100,000 such refs took 68 pushes a second, because git first reads all of them.

## Where the rules run

A proxy has no objects, so it cannot tell a fast-forward. The leader checks a push while it validates the pack, outside its lock.
The result depends only on the policy and the request, since an update applies only at its stated old value. If the policy has changed by the time of the decision,
the gateway replays the push. Deciding again under the lock would have needed the pack and a walk there.

A violation refuses the whole push. Git refuses single refs, but then keeps the pack, and readers could fetch a refused commit by its id.
The search for a fast-forward stops at the old value's ancestors. On git/git and a loaded host, stock git was refused within 0.2 s for a rewind of one commit, 2.0 s for 5,000, and 3.4 s for an unrelated history (one run each).

Any write token can reach the import endpoint, so it obeys the same rules. Only with an admin token is a `.git` entry a warning.

## Hidden refs

Patterns are prefixes, so they select ranges of the [ref table](ref-table.md). A client without an admin token reads a view that skips those ranges, and the fetch code knows nothing of them.
A general glob would have cost a match for every ref in every advertisement.

Measured as in [the reflog's entry](reflog.md#cost), three runs:

| Refs | Pushes a second | Leader's CPU for a push, ms |
|---|---|---|
| A few | 2,941; 3,154; 2,645 | 0.53; 0.49; 0.60 |
| 100,000 hidden | 2,564; 2,772; 2,367 | 1.00; 0.91; 0.99 |
| The same 13 s later, with protected branches and a blob limit | 2,842; 2,836; 2,737 | 0.59; 0.57; 0.63 |

The second row is the first use of the path that reads paged refs, so it probably includes its compilation.

## `.git` entries

The rule is git's `hasDotgit`, and a test compares the two on 3,000 generated names. The first version scanned every tree, at 1.1 to 2.0 GB/s.
The trees of git/git inflate to 6.1 GB, which is about 4 s of the indexing thread (extrapolated). Now only the entries that a delta adds are checked, in the pass that collects links.
That is sound only if the base is clean, so whole trees are scanned for thin deltas, and after any finding.

## The webhook

Storage nodes run no user's program, and a call from the leader would hold up a cutover. The gateway asks before it routes the push, so replays need no record of the answer.
The endpoint cannot read the new objects; that would need a quarantine that survives moves.

## Tests

In the random run, one client replaces the policy while another probes it with stock git and JGit, between two reads of it. Two runs, of 90 s with 68 faults and of 120 s with TLS and 87 faults, had 320 and 393 probes with a known outcome, and no violation.
Nineteen mutations of the product, applied together, failed 37 of the 46 cases in the new test classes.
