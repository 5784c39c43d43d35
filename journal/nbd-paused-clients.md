# Paused NBD clients

## Problem

One first-come semaphore held every payload of a gateway until its reply was written. Seven clients that stopped reading
held all of it on a 1 GiB heap until the 60 s stall timeout.

## Options

| Option | Result |
|---|---|
| Fair shares alone | Needed for an unavailable namespace, and short requests pass the queue. Paused clients would still fill their namespace's share and hold up long requests |
| Disconnect a stalled client after a second | Not built: a briefly suspended VM would get I/O errors |
| Spill unsent replies to disk | Not built: the data is already on a disk, at storage |
| **Drop unsent read replies, and repeat the reads later** | A read may take effect at any time before its reply. The reply in progress must stay, because the rest of it has to come from the same version |

A client that stops inside a long payload is therefore still disconnected, after 5 s, if others wait.

A new connection used to wait 5 s for an earlier one that had stopped inside a request, and then closed it. The order of
connections already fences that request, so the new one now proceeds after 100 ms of silence and closes nothing.

The pool first had 28% of the heap, as in the runs below. With 512 MiB, an unavailable namespace then left 31 MB, and a 32 MiB
request of another namespace waited for it. A test showed that only in its second run, because it raced with the namespace's
requests. The pool now has 32%.

## Measured

One gateway and two namespaces with 1 GiB heaps. Two neighbours in the paused clients' namespace wrote 4 KiB and 8 MiB. Two runs of
6 to 20 s for each load, on a shared 32-core host whose load average is given.

| Load | 4 KiB p99, ms | Slowest 8 MiB write, ms | Load average |
|---|---|---|---|
| None | 45, 73 | 111, 174 | 73, 166 |
| 32 clients paused behind 64 reads of 1 MiB | 70, 65 | 469, 573 | 105, 155 |
| 12 clients paused inside 32 MiB replies | 69, 34 | 10,982, 10,728 | 166, 143 |
| 12 clients stopped inside 32 MiB writes | 15, 12 | 10,778, 10,810 | 229, 123 |
| The other namespace suspended under 32 clients | 410, 23 | 1,203, 118 | 302, 87 |
| A trim of 1 GiB of data, then writes (one run) | 85 | 316 | 113 |

Replacing a paused connection took 34 and 41 ms, and one that had just stopped inside a write 60 and 56 ms.
