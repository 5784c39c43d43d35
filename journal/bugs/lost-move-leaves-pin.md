# A lost move leaves its pin

**Found by** the simulator: seed 22016755, the only failure of the 10,000 that `bin/check-guarantees` runs for its seed 2201. **Open.**

**Trace.** The directory commits `BeginMove`, loses it in a recovery, and reconciles. The source then loses entries too. The coordinator's `Pin` for that move arrives afterwards and is accepted,
while the destination rejects its `Stage`. No record explains the pin, and nothing releases it. The checker found no lost write.

**Probable cause,** from that trace alone: the source's recovery lost the epoch floor that the directory's reconciliation had raised, and nothing raised it again.
It is of the same kind as [request-outlives-recovery](request-outlives-recovery.md). No fix was tried.

**Test.** `SimulatorTest` replays the seed and is expected to fail. A change of the simulator's draws needs a new seed, or a scripted case.
