# Directory backup

## Problem

Names exist only in the directory's three replicas. No restore has been built.

## Options

| Option | Assessment |
|---|---|
| Restore a RocksDB checkpoint | Unsafe. It allocates the epochs of later moves again, routes to sealed or deleted copies, reopens finished moves and forgets revocations |
| The same, with every epoch counter raised by 2^32 | No epoch is reused, but routes, copy lists and open moves are still stale |
| Back up only ids, names and revocations, and rebuild the rest from the namespaces | The sound design, because each namespace keeps a record or tombstone of every copy. It needs every namespace to answer, must abort or roll forward each pinned source, and needs move records for the old copies so that the sweep can delete them. That adds protocol transitions, which the simulator must cover first |
| Copy everything to a new cluster (in the runbook) | New ids, so nothing is reused. It costs a full copy. Tried with one repository and one volume after SIGKILL of all three members, as far as the clone and the image |
