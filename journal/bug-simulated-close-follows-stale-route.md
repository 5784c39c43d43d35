# simulated-close-follows-stale-route

**Found by** the simulator, in 1 of the 10,000 seeds that `bin/check-guarantees` runs for seed 2201. Version 0.2.0 passes that seed.

```sh
MOVER_MAIN=fault-tests/src/main/java/dev/mover/faults/simulator/Simulator.java bin/mover --replay 22015720
```

**Symptom.** "A copy was not deleted": a volume that had reached epoch 28 was still open at the end. The simulated gateway's last `CLOSE` requests were
answered MOVED again and again. No safety invariant was violated.

**Cause.** Not diagnosed. It may be in the simulated gateway or in the product. The seed also fails if the simulated directory sets no feature level.

**Fix.** None yet, and none was tried.
