# simulated-close-follows-stale-route

**Found by** the simulator, in 1 of the 10,000 seeds that `bin/check-guarantees` runs for seed 2201.

**Symptom.** "A copy was not deleted": with seed 22015720, a volume that had reached epoch 28 was still open at the end. Every
`CLOSE` was answered MOVED twelve times and then failed. No safety invariant was violated.

**Cause.** The simulated gateway, not the product. It stands for the hold timeout with a limit of 12 attempts, counted redirects
among them, and learns a route only from a successful write. Both gateways of that seed were more than 12 moves behind, so neither
could ever reach the current copy. The real gateway follows redirects until its hold times out, and the change stream also updates
its routes.

**Fix.** Once the faults have ended, a redirect no longer counts as an attempt. Each seed's faults and operations up to that point
are unchanged, and a stale gateway must now follow the whole chain of tombstones. Each seed also runs at the lowest and at the
highest feature level, the latter with names in the copies and with the leader's last check of the current copy. For a while it
had run only the directory's newest rules and the namespaces' oldest.

**Test.** `SimulatorTest.convergesWhenEveryGatewayIsMoreMovesBehindThanItHasAttempts`. The 10,000 seeds from 22010000 pass.

**Cost.** The simulator runs the move protocol twice for each seed.
