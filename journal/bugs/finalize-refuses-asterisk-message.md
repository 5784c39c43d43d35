# finalize-refuses-asterisk-message

**Found by** an independent test by a model. A regression of the fix of [finalize-accepts-recursive-glob](finalize-accepts-recursive-glob.md).

**Symptom.** `--finalize` refused a Python hook with a plain glob and `print("*** push rejected ***")`.

**Cause.** Any two asterisks before a quote or slash counted as a recursive wildcard.

**Fix.** Only exactly two count: before a slash, or between a slash or quote and a quote.

**Test.** `FenceHooksTest.movesTheOriginalFileUnmodified`.

**Cost.** None.
