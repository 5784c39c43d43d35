# A lost move leaves its pin

**Found by** the simulator: seed 22016755, the only failure of the 10,000 that `bin/check-guarantees` runs for its seed 2201.

**Trace.** The directory commits `BeginMove`, loses it in a recovery, and reconciles. The source then loses entries too. The coordinator's `Pin` for that move arrives afterwards and is accepted,
while the destination rejects its `Stage`. No record explains the pin, and nothing releases it. The checker found no lost write.

**Cause.** The source's recovery lost the epoch floor. The directory's periodic backup restores it, but only after the reconciliation has looked for pins.

**Fix.** The directory's answer has its floor, and the namespace logs that before it reads its own copies. A `Pin` then precedes the comparison, or is rejected.
The floor is stored with the namespace's outdated configuration, at log index -1, so that every real configuration with that floor outranks it.
A second floor in `SealCheck` was rejected: each reader of the floor, and the choice of the next one, would have needed both.

**Tests.** `SimulatorTest` still replays the seed, but any change of the draws changes its run. `NamespaceReconcilerTest.restoresTheEpochFloorThatFencesThePinOfALostMove` is the scripted case.
