# What holds the drain of an ageing source

Three cases missed their targets: `slow-disk` and `busy-volumes` (1.4 times the limit), and `full-source-short` (the busiest resources writable within 5 s).
The diagnoses come from the samples and metrics of one run of each on separate machines. **The changes were measured alone only as stated; whole drains with them are in [the hard cases](drain-cases.md).**

## A slow disk never idles

At `976d6da5` it took 49.1 s, or 1.58 times the limit. From second 1 to 45 each member read 105–145 MiB/s of a disk of 125, and its queue for reads was backlogged 87–99% of the time once it had filled.
The start and the tail add 4 s. The rest is **1.40 reads per byte**: every member rereads a volume that was written since its last check, by a client or by the benchmark's probes. That is 4 reads per byte of such a volume.

| Option | Assessment |
|---|---|
| **The transfer leaves its pages in the cache, and the check takes those from there** | Chosen: 3 reads. The cache is coherent with every write to the file, direct or mapped, so the check finds the same modifications |
| Each member checks during the transfer, and write-back stops until the deletion | Also 3 reads, but the pending changes would grow with the move's duration |
| Keep the stamp while all writes are still in memory | Sound, but a checkpoint ends it within a minute. It would serve only the probes |
| Compare the change time before and after each of this process's writes | Misses another program's write during one of them |
| fanotify for other processes' writes, and a bitmap of this one's | Would reread only the written groups. It replaces the guard's condition, which trusts no bookkeeping of this process. Not built |
| A stamp for each segment of the image | The image would no longer be one raw file |

| A volume of 256 MiB with 20 writes since its check; three drains each | Source reads per byte | The source's CPU time, s |
|---|---|---|
| `976d6da5` | 4.00, 4.00, 4.00 | 5.2, 2.8, 2.3 |
| `f3aa414a` | 3.00, 3.09, 3.01 | 4.9, 3.4, 2.8 |

The price is about 2 CPU s/GiB on that busy host, for filling the cache and for `mincore`. So the transfer uses the cache only for a volume without a valid stamp that fits half of the memory,
and only with a retention of at most a minute. **With the default retention of an hour nothing changes.** A cached read waits for the clients' limit, but not for the disk's queue, whose estimate would cancel the gain.

`slow-disk-short` on one overloaded host read 1.84 bytes per byte before, and 1.54 and 1.78 after. The last run had many small reads, probably a checkpoint's write-back. All three were invalid, so their times mean nothing.
Extrapolated, `slow-disk` reads 1.27 and takes 45 s, or 1.44 times its limit. **What stands in the way** is the guard itself: three reads of each written volume make the disk's limit 39 s instead of 31.

## A link that is partly idle

`busy-volumes` at `8125d71e` took 56 s, or 1.62 times the limit. Its 3.9 reads per byte were no cause: the disks gave 2 GiB/s, and the build preceded the check after a start.
The limit for the clients was backlogged 68–99% of the time on the leader, and as much on the followers, whose links were therefore idle too. The leader's uplink had no backlog: **its limit stood at 529 MiB/s on a link of 119.**

An unused limit rises to several times the throughput. The throughput is then below 60% of it, and a delay during such light use counts as noise. So the capacity was never measured, each piece entered the link's queue at once,
and commits waited behind it. That this held the clients' limit down is inferred, and the simulation reproduces the queue. It has 1 MiB pieces at random times, and clients that use a fifth of the link:

| Light use is judged by | Clients' p90 / p99 at 68% of the link, ms | A piece's wait on a fast link with noisy probes, at 10; 40; 200 MB/s, ms |
|---|---|---|
| The limit | 13.3 / 29.8 | 8; 100; 14 |
| **The limit, or the highest rate of any 12 ms if that is lower** | 2.0 / 3.5 | 3; 100; 14 |
| The limit, unless delays coincide with a high throughput | 1.8 / 3.3 | 51; 144; 89, against 20; 7; 15 in that version of the simulation. Rejected |

Below about 60% of the link, delays do not recur and nothing changes: the p99 is 20 ms at 52%. Nor does it if the queue is beyond the interface, whose counter then shows no cap.
Nine nodes on one link use 96% of it with a p99 of 8.5 ms; the first controller kept 2 ms on its simpler model.

## Clients' latency

The target is 1.25 times the p99 before the drain plus 10 ms. **It is missed, and these runs cannot attribute the rest to the source.** In `busy-volumes` the other namespaces' pushes rose more (40 → 147 ms) than the source's (66 → 133).
In `slow-disk` both had the same spikes in the same seconds, as did ref listings, while volume writes mostly had none. A destination lost 49% of its processor time and a client 24%, and the source's p99 was 289 ms before the drain.
The source's resources spend half of a drain on the destinations, whose threads waited for a processor 30% of the time in `busy-volumes`.
A flight recording of a source's leader in `slow-disk-short` showed no admission among its clients' 14 longest kinds of wait; they waited for commits and ReadIndex rounds.

## A full source

At `8125d71e` volumes waited up to 7.5 s after the request.

| Cause | Change |
|---|---|
| The slow start: half of the 102 moves began after 2.9 s | With held writes the drain starts with 24 moves |
| Two of the first three moves were the largest repositories, which kept the links for up to 5.5 s | Held resources precede those that would be the tail. They may add half of the byte window if idle ones fill it |
| Each held push is repeated and so raises its repository's rate, but a volume's client stops. Seven of nine volumes began after 1.8–3.4 s | A held volume ranks with the highest rate |
| Each held write asked for space 13 times a second: 50,000 calls at 200 pushes a second (calculated). At `976d6da5` the leader then used 2.2 cores and each gateway 2.8, in one run on a shared host | A gateway's writes share 500 probes a second. Each still asks once a second, and at once when its route changes |

**None of these was measured alone.** The runs on a shared host were overloaded before the drain, or were ended early. A volume is writable only once it has moved, so 5 s cannot be met for one whose transfer takes longer:
the one of 128 MiB took 6.6 s to a member that lost 22% of its processor time.
