# The background scheduler's controller

## The problem

Unmetered copies filled the source's 100 ms link queues, and a limit that an operator sets is wrong whenever traffic changes. The scheduler
has to find the spare capacity of a link or a disk from delay alone. [background-users.md](background-users.md) lists the work that it meters.

## Design

One rate per resource integrates the distance between the measured queueing delay and a target, as LEDBAT does with a window. A rate, not a
window, because the work of many connections and files shares it. The link's probe is an echo to current receivers every 4 ms, and the
disk's is the log's own fsync. All work pauses for 100 ms every 10 s on the host's monotonic clock, so that nodes that share a disk see its
empty queue together; without that, a latecomer takes the others' queue for the base delay.

In the simulated link of `RateControllerTest`, doubling the rate after 0.2 s without a queue caused a limit cycle of 4 ms. Growth now accelerates quadratically.

## Noise

The first version passed that simulation and collapsed on real machines. Their round trips vary by 3–10 ms with no queue at all, mostly from
stolen processor time, so a fixed target of 1 ms held several nodes at the floor of 4 MiB/s. The target is now 1 ms (2 ms for the disk)
plus the jitter of the probes, and the delay is the minimum of four.

`fleet` on 19 machines with source links of 1 Gbit/s, one run each. Latencies are during the drain, in ms:

| Target | Roofline | Volume write p50 / p99 | Push p99 |
|---|---|---|---|
| Fixed: 1 ms, and 3 ms for the disk | 12.7% | 16 / 87 | 162 |
| Link: 1 ms + jitter | 70.4% | 28 / 98 | 829 |
| Link and disk: + jitter | 81.6% | 30 / 142 | 528 |
| + 40% of the jitter | 45.1% | – / 94 | 653 |
| *With [small moves spread](bulk-transfer.md#the-order-of-a-drain):* | | | |
| 0.3 ms + 40% of the jitter | 16.7% | 10 / 42 | 76 |
| 1 ms + 40% of the jitter | 58.9%, 62.9% | 14 / 58, 19 / 87 | 115, 100 |
| 1 ms + jitter (chosen) | 82.1% | 28 / 93 | 161 |

Without a drain, volume writes took 8 / 21 ms and the push p99 was 36 ms, so no setting met the target of 1.25× + 10 ms. With 40%, two quiet members
filled their links with a queue of about 2.5 ms, while the third, on a busy host, fell to 5 MiB/s.

**The weakness of the choice:** a full link raises its own jitter, from about 1 ms to 3–5 ms, and with it the target. A volume write crosses the
source's links three times and waits behind earlier log rounds. Not yet tried: taking the jitter only from the pauses; holding the rate a tenth below the
highest one seen, with rare probes; and reading the host's own egress queue from the kernel, which has no noise but misses queues elsewhere.

A rate used to rise whenever any work had waited for it. Two concurrent reads then drove the disk's rate to 5 GiB/s while 20 MiB/s were used. It now rises only while 30% of it is used.

## The load generator

The reference windows of most of these runs had stalls of 1–2 s, which made the ratios look better than they are. The warm-up opens thousands of connections,
and requests closed them when their lifetime ended. With idle connections closed in the background, the reference push p99 fell from 90–400 ms to about 40 ms.

One run was abandoned because a generator hung in its warm-up, before the drain. 39,615 virtual threads were runnable and none ran, while the main thread waited
for a class loader's monitor. That suggests carriers pinned in class loading (Temurin 25.0.3). It was not reproduced, and a cold gateway may be exposed to it too.
