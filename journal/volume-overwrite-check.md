# A missed write over a modified chunk

## Problem

Suspend or kill a follower, overwrite a chunk, move the volume, edit that chunk in the follower's old copy, and let the
follower return. It applies the write that it missed, its files match the sealed digest, and the sweep deletes them.
Catch-up had the same gap: it skipped every chunk of the log's uncommitted entries. At 006c4ee both variants ended COMPLETED.

The follower cannot know that the copy is sealed. The missed write can precede even `Pin`, and it can wait in a socket
buffer with an old commit index.

## Options

Only the last of each table was built.

| When to read the old chunk | Why not |
|---|---|
| While the copy is pinned, or the member knows that it lags | It knows neither, as above |
| If the change is older than some bound | Clock skew would decide safety, and overload would switch the check on |
| If the file's ctime has changed | The member's own writes in flight hide an edit, and the value must survive a close |
| **Always, on the thread that writes the data** | Costs a read and a hash for each overwritten chunk |

| What to compare it with | Why not |
|---|---|
| The stored hash | Right only without a crash. After a kill, "new hash, old data" is a torn write, and an edit of a chunk with an unflushed write looks the same |
| A record of completed writes | Unsynced, it can reach the disk before the data does, which gives a false DIVERGED |
| **8 bytes of the previous hash, which the leader logs** | The whole hash does not fit the size bound that older gateways compute. A trim over data, and a change of an older leader, fall back on the stored hash |

Leaving the edit in place, as repositories do, was the first idea. On a current copy that would drop an acknowledged write
wherever the chunk is damaged, so the chunk is saved and then written. For the same reason `verify` ignores saved chunks:
a group of one replica would otherwise stay damaged after the write had repaired it.

Redo can meet the data of a later change. It saves that too, and the later change removes the entry. A chunk torn between
sectors cannot be told from an edit without its old content, so it [counts as one](bugs/old-copy-edit-undetected.md).

## Cost

Measured with `fio` over NBD on 1 GiB, three replicas with 1 GiB heaps, 12 cores, alternating runs. The host was shared and
its load average was 80 to 130, so only the CPU time and the trim are outside the noise. The second build also has other changes.

| | 006c4ee | With the check |
|---|---|---|
| Sequential overwrite, CPU seconds of the three nodes | 13.9, 12.6, 12.1 | 20.6, 24.2, 15.7 |
| The same, MiB/s | 158, 173, 98 | 138, 132, 122 |
| First fill, CPU seconds | 20.4, 19.6, 19.1 | 23.4, 25.7, 21.4 |
| Random 4 KiB overwrites a second, depth 32 | 2,767, 3,984, 1,886 | 3,945, 3,393, 3,295 |
| Trim of 1 GiB of data and a read of it, seconds | 1.1, 0.7, 1.2 | 4.9, 5.8, 3.9 |

Those trims read through the queue for bulk I/O. A client waits for them, so they now bypass it (3.6 s, one run). A leader
admits a volume's next write only after its long trims, so that the backlog cannot block the log's apply thread.

Eight moves under overwrites and trims of 1 MiB of hot chunks, each after a `SIGKILL` of a source member, all ended COMPLETED.
