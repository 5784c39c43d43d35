# A finalized import hid writes that mover had lost

**Found by.** An independent test by a model, on separate processes.

**How it showed.** After `declare-lost` recovered an older copy, every import of the intact source reported FINALIZED and sent nothing, even with `--adopt`.

**Cause.** Without a current baseline, the source was compared only with its own record of the verification.

**Fix.** The final step also records the destination's last import in the source. If the destination has another, the import fails unless the refs are equal, and `--adopt` sends what is missing. For a source that 0.2.0 finalized, an outdated baseline or `--adopt` has that effect.

**Test.** `LiveImportTest.finalizedSourceRestoresImportsThatMoverHasLost`.

**Cost.** One more durable file inside the write block (not measured).
