# A rebuilt source acknowledged writes beside an activated destination

**Found by** a review by a model of [the repair of a lost Seal](rebuild-group-loses-seal.md), as a lead.

**Symptom.** A source was rebuilt from a member that lacked a `Seal`, before the directory had committed the move. While the source was cut off from the destination,
it acknowledged a push. The move then switched, and the push was only in the DIVERGED copy.

**Cause.** The survivor assumed that a destination that does not answer takes no write either, and released its clients.

**Fix.** Before it serves, the survivor logs `HoldClients` for the source of each open move. Such a copy asks every client to retry, under later leaders too, and refuses the move's `Abort`,
which would strand the destination's writes. The hold ends when the destination answers or is declared lost, or when a directory rebuild finds no destination.
Below feature level 3, [the hold is local](upgraded-survivor-skips-hold.md).

**Tests.** In `LaggingSurvivorTest`, `sourceHoldsItsClientsUntilADestinationThatIsCutOffAnswers`, which failed before the fix, and
`sourceServesOnceADestinationThatWasCutOffShowsNoActivation`; two cases in `CopyTransitionsTest`. `LostDestinationTest` ends a hold with `declare-lost`.

**Cost.** After a rebuild, a resource with an open move is unavailable while its destination is. One log entry type at feature level 3, and two entries for each open move.
Forced groups [followed](forced-source-serves-beside-destination.md).
