# Clients' latency during a drain

Storage nodes and gateways give their threads a time slice of 0.5 ms, and a pooled thread returns to the kernel's default while it does background work.
In a C program on 4 cores, a chain of ten threads beside 32 busy ones took these times in two runs (measured):

| Scheduling | p50, ms | p99, ms |
|---|---|---|
| Default | 3.3, 6.9 | 22, 25 |
| **A short slice for the chain** | 1.1, 1.1 | 6.3, 2.2 |
| A long slice for the busy threads | 1.1, 1.1 | 3.9, 2.2 |
| Nice 10 for them | 1.1, 1.1 | 4.6, 3.7 |
| `SCHED_IDLE` | 1.8, 1.4 | 6.3, 4.2 |
| `SCHED_BATCH` | 2.7, 9.5 | 21, 28 |
