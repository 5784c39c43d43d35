# Reading a new replica back

## Problem

An old copy may be deleted only after the destination's bytes have been read from its devices. Packs of 512 KiB or more and a volume's
data were. Smaller packs, their indexes, refs, state files, and a volume's hashes and sums came from the page cache, which
still held what had just been written. A write that the device lost or damaged passed the check, and passed the scrub for as long as it stayed cached.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Direct I/O for every file | The ref and state readers would need aligned variants. A repair would also read the intact cached page, and find nothing to patch |
| Drop the whole page cache | Needs root, and slows every client |
| `POSIX_FADV_DONTNEED`, then `WILLNEED`, on each file | Chosen: the existing readers see the device's bytes, and a repository's reads overlap |

A volume's hashes are dropped one page at a time, just before their group is verified, so that the apply thread seldom meets a cold page.
A dirty page is not dropped. It belongs to a write that is not flushed, which the log still holds. Directories and inodes are still read from the cache.

The tests compare `read_bytes` of `/proc/self/io` with the files' sizes. None damages a device under a cached page.

## Cost

A repository of one 20 KiB commit needs five more reads of the device on each member. The table has the last three of five rounds of 2,000
verifications, one run for each build, on a host with a load average of 140 to 175. The second build then also reread `config`, which it now skips.

| One verification (measured) | Before | After |
|---|---|---|
| CPU time, µs | 162, 149, 140 | 742, 612, 658 |
| Elapsed time, µs | 195, 223, 149 | 2,557, 2,361, 1,745 |

For 36,500 repositories and three members that is about 57 s of CPU time and 550,000 reads (extrapolated).
