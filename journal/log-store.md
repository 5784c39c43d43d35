# The log store

## Problem

Every push waits for one fsync of the log, and every volume byte passes through it. The starting design used RocksDB,
which writes each value to its write-ahead log and again to a table file, although a log entry is normally discarded unread.

## Options

Measured with `StoreBenchmark` (commit 66a4814): one thread, one sync per append, three alternating runs, ext4 on a virtual
disk, on a shared host at a load average above 20. Small runs are 1,500 appends; large runs are 768 MiB with truncation
every 128 MiB. RocksDB 11.8.1 had default options, with compression off.

| | RocksDB | Segments that grow | Segments preallocated and reused |
|---|---|---|---|
| 2 KiB, p50 | 1.02, 1.36, 1.38 ms | 1.51, 1.19, 1.63 ms | 0.73, 0.71, 0.76 ms |
| 2 KiB, p99 | 3.4–5.3 ms | 4.5–6.5 ms | 3.4–6.1 ms |
| 8 MiB, throughput | 281, 277, 268 MB/s | 605, 751, 691 MB/s | 898, 1,201, 1,003 MB/s |
| 8 MiB, slowest append | 174–245 ms | 17–22 ms | 16–26 ms |
| 8 MiB, bytes written per byte | 2.25 | 1.00 | 1.00 |
| 8 MiB, CPU per run | 4.1–4.6 s | 0.7–0.8 s | 0.4–0.6 s |

The guess that plain files beat RocksDB was wrong for small entries: growing segments were no faster. The whole gain there
comes from overwriting allocated blocks, for which fdatasync has no file size to record. Two spare files were zero-filled
before the timed part of the third column. RocksDB's log recycling and blob files were not tried and might narrow the gap.

## Choice

Reused segments. Reuse creates the risks that the format answers:

- **Stale records.** A reused file is full of records with valid checksums. Each use has a random 64-bit salt, repeated in
  each record. A sequence number would do for stale records, but a client could predict it and put a forged record in a volume write.
- **No truncation in place.** Overwriting a conflicting suffix could leave an old record aligned after a new one. An entry
  record instead replaces all entries from its index on, and each process starts a new segment.
- **Torn tail or damage.** Each header stores the valid length of the previous segment, so only the newest segment may end
  early. Damage there is equivalent to a rollback, which the recovery barrier covers.
- **Term and vote are records too.** A vote costs one fdatasync, where replacing a file costs two syncs and a rename.
- **Order is in the header**, so starting a reused segment needs no rename or directory sync on the write path.
- **Each entry stores the commit index**, so a restart can apply the committed prefix without loading it into MicroRaft.

Zero-filling doubles the bytes written, so it is skipped for a log whose syncs average over 128 KiB, and for one below
64 KiB: 180 idle members preallocate nothing.
