# status-misleads

**Found by** an independent test by a model.

**Symptom.** (1) `audit` called an old copy eligible that the last sweep had kept for a damaged current copy. (2) Without the
directory, the console blamed the gateway. (3) A drain's next command was `node remove` as soon as a member stopped, and `sweep
run` after a cancellation with resources left. (4) A restart of the coordinators showed zero bytes copied and then a throughput
far above the limit. (5) A resolved diff stayed on screen. (6) A renamed resource looked like an outage. (7) A token with a
typographic quote was retried for ever.

**Cause.** (1) A dry run reads no files. (2) Every request of the console needed the directory. (3) The command assumed that the
member was gone for good, and the first blocker's command always won. (4) Only a coordinator reports the bytes of active moves.
(5) Nothing cleared the panel. (6) A 404 counted as a failed poll. (7) `fetch` reports an invalid header like a network failure.

**Fix.** (1) The last sweep's failed checks overrule a dry run. Its record holds only 16 KiB of kept copies, so it also counts the failed checks; if it omits any, a dry run lists each eligible copy as possibly kept.
(2) The console also polls `/healthz`, and names the directory if
only that is answered. (3) The command starts the member, and the reason names the alternative; a cancelled drain's command is
`drain start` unless something blocks it. (4) The console uses the highest value that it has seen. (5) The diff closes when its
move is no longer DIVERGED. (6) The panel shows the 404's message. (7) The token is refused, with the character.

**Test.** `CoordinatorNodeTest`, `DrainObservationTest`, `ConsoleOperationsTest` and `ConsoleAcceptanceTest`. Two existing tests
required `node remove` as the next command; they now require it in the reason.

**Cost.** After a repair, `audit` lists the old copy as kept until the next sweep. If more copies fail a check than the record holds (112 in the test),
it also lists eligible ones as kept. The record has one new field, which older versions ignore.
