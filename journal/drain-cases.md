# The hard cases of a drain

## Questions, written before the runs

One host has one disk and one set of processors, and the [first table](drain-time.md) measured only those. These need separate machines:

1. How far is version 0.3.0 from the limit with slow disks, many small resources, uncapped links, 25 ms, busy volumes or one slow member,
   once the source's latencies are counted apart and its metadata is cold? (16 machines for each case)
2. What bounds the same cases, and the full-size one, after each large change? (16 and 72 machines)
