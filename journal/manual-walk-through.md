# Following the manual

**Problem.** Each page was written by the author of its feature, so nothing showed that a new operator could follow it.
A model that did not write the docs followed them on real processes, with stock git, qemu-io and nbdcopy, from the archive of `bin/package`.
It read the sources only after a step had failed. The host was heavily loaded, so no time was judged.

## What was followed

| Cluster | Procedures |
|---|---|
| Local | The README's demo and "Try it by hand". Retiring a namespace, rebalancing, hold, release, revert, restore and reopen. A diverged repository and volume, both saved. `node replace`, `remove`, `add`, `force-recover` and `rebuild-group`. A lost namespace. An erased directory. A migration with `--follow`, `--finalize`, a name map and its reversal. Both export formats. The feed |
| `cluster configure` and `node run`, with TLS on loopback addresses | The upgrade from 0.1.0 (97 of 97 pushes succeeded; the gateway that served them was restarted afterwards). A restore of the first cluster's exports, and of its replica directories. Replacing a storage node and a directory node. `force-recover` and `rebuild-group` of the directory. The directory and a namespace lost together. A new namespace. A new cluster secret. The TLS and metrics examples |

Not followed: systemd and `runuser`, separate hosts, a load balancer, Prometheus, the console, a full disk, a pinned log, a stalled drain,
`--adopt`, `--prune`, and GitLab itself. Each `listenAddress` was edited, because one `listenHost` cannot describe several hosts on one machine.

## Defects

| Finding | Change |
|---|---|
| After `rebuild-group` on a member that `node add` had created, the namespace reported 2 of 2 replicas. The rebuilt membership lost the recorded count, and the fallback is the length of `peers`. Placement and deletion would have continued with two replicas | The count is kept. A new case in `GroupRebuilderTest` failed before the change |
| The new release was still numbered 0.1.0, so the upgrade's `tar` would have overwritten the running release | Version 0.2.0 |
| An erased member never rejoins if no node in its `peers` is still in the group. It happened to a storage node, which logged nothing, and to two directory nodes after `rebuild-group` on a replacement | **Not fixed.** A node that finds no group now logs the peers that it waits for, and the runbook prescribes `node replace`, which worked in both cases. A fix needs the current members from the directory or the leader |

## What was confusing

| Step | Problem | Change |
|---|---|---|
| Upgrade | The backup came before the installation, but 0.1.0 has no `repo export`. `node list` showed no versions in mid-upgrade | The backup uses the new archive; the step says when versions appear |
| Restore | The example's `--url` failed without the new cluster's token | It names the variables |
| Volumes with TLS | qemu refused the URI: `Unknown protocol 'nbds'` | The page links to qemu's options |
| New cluster secret | "Replace the file" named neither the file nor a command | The steps are given. Replacing only the secret left a stale `admin.token`, so both files are deleted; no node was started from that pair |
| `token revoke` | It takes an id, not the token | Stated |
| `force-recover` | Nothing said which member is waiting | The log line is quoted |
| `declare-lost` | The page said `copiedAt`, the output COPIED. The paragraph on gateways needed the protocol | Rewritten |
| Deployment changes | Each row listed a different part of the same steps | The steps are stated once |
| Terms | Group, member, old copy, scrub and feature level were not defined | Defined |
| Feed | The `cp` recipe fails before the first run | Stated |

## Length

Tables that repeated the metrics' `# HELP` lines and the OpenAPI description were removed, as were run reports that the journal already holds.
README.md and docs/ went from 19,821 words by `wc -w` to about 18,800, of which about 1,600 are table separators. That misses the target of 16,000.
What remains is mostly limits, formats and procedures that appear once, and most of the problems above came from text that was too short.
