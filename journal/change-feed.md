# The feed of changes

**Problem.** A backup or a CI system had to poll every repository. A feed must miss nothing across moves, add nothing central to a push,
and use bounded storage. An earlier attempt, whose code is lost, had silent gaps after a redo that followed a sweep, after an interrupted state
transfer, and after `node force-recover`.

| Option (only the last was built this time) | Decision |
|---|---|
| Namespaces send events to the directory | Central, and either on the push path or lossy |
| Read the Raft logs | They are truncated within minutes, so a nightly backup would always resynchronize |
| A file of ref updates on each member | It needs its own recovery, transfer, retention and erasure |
| The log index of each copy's last change, in the checkpoint | Chosen. One entry per repository, no new file, and it is redone and transferred with the records |

It gives up the old and new value of each ref: a consumer fetches. In exchange an index that is too high is only a repeated report, so a
checkpoint of 0.1.0 needs no migration, and a move needs to carry nothing, because `Activate` counts as a change.

Three designs were wrong on paper, and were corrected before they ran:

- **Pages in index order.** Members may hold different upper bounds for one copy, so a leader change between two pages could skip it.
  Pages go by id, and a scan ends at the index of its first page. `ChangeIndexTest` checks that.
- **Skipping sealed copies.** Between `Seal` and `Activate` an acknowledged push would be in no namespace's answer, so an export that trusts the
  feed would lack it. A sealed copy is listed, and the directory is read last.
- **Checking only that the cursor is a prefix of the log.** A consumer fetches after it has read the cursor, so it may hold a write that a
  recovery loses although the cursor survives. Any recovery must therefore cause a resync.

**Detecting a rewound log.** After `force-recover` the group id stays, and indexes and even terms are reused. Markers in the log would need new
commands in both state machines. Instead the forced member raises the high 16 bits of its term, which every majority that includes it
inherits. The cost is one more election: `operatorForcesRecoveryWithoutADeadMember` failed because it proposed to the deposed leader, and now
waits until the forced member is ready. Restoring all members from disk images changes neither value, and is detected only while the cursor is ahead of the log.

## Measurements

One host with 32 shared vCPUs at a load average of 114–118; 60 namespaces of one replica; 35,000 empty repositories in one and 50 in each other.

| Request to the API | Result |
|---|---|
| No change, 50 requests | Median 14 ms, maximum 32 ms |
| One change among the 35,000, 50 requests | Median 18 ms, maximum 31 ms |
| All 37,950 repositories, three times | 233 pages in 6.8, 7.7 and 7.9 s |
| Length of the cursor | 1,868 characters |

A page's limit is divided equally, so one busy namespace gets 163 items a page, and each page scans its whole index. 2.1 million
repositories were not run, and the cost to a push was not measured.

With 3,001 repositories and nothing new, `repo export` took 2.7 s with the feed and 3.1 s with `--full` (load average 96), and 12.0 and 12.7 s (185).
Listing and reading the local refs dominate. The gain is that storage nodes do not open each idle repository.

## The cursor in 0.4.0

A cursor holds a position and a history id for each namespace's log and for the directory's changes.
