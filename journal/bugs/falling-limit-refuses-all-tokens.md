# falling-limit-refuses-all-tokens

**Found by** a model that read the code; a unit test reproduced it.

**Symptom.** One token had filled its share of the memory for HTTP connections. When other pools then took the rest of the budget, the gateway refused the requests of every token, a revocation too.

**Cause.** All requests together could exceed the pool's current limit only by a floor, and that limit had fallen below what was already admitted.

**Fix.** For that bound, the limit falls only as admitted requests end. A token's own share still follows the current limit.

**Test.** `ConnectionMemoryTest.admitsAnotherTokenAfterOtherPoolsHaveLoweredTheLimit`.

**Cost.** The pool can grow by its floor, 2% of the heap, after its limit has fallen.
