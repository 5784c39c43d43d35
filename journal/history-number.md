# The history number

**Problem.** A forced recovery raised the term to a multiple of 65,536, and the term's high bits named the history. So 65,536 ordinary elections counted as a forced recovery. The feed then asked for a
needless `RESYNC`. Worse, the rollback check took the loss of witnessed entries as accepted by an operator. One election per minute gets there in 45 days, and faster failover makes elections cheaper.

| Option | Result |
|---|---|
| An entry that each leader commits first | Not built. The store must then index those entries and carry the number in snapshot markers. The number must still reach the leader from the forced member, which need not win |
| A field of the log's state record, sent with every Raft message and probe response | **Chosen.** It is logged before the term that it belongs to, so whoever has the term has the number |

**The term still jumps.** The members that a forced recovery gives up may have used any number of later terms, and their entries must lose every comparison. History `n` therefore starts at term `n * 65,536`.
That also keeps stored terms meaningful: a restore marker, a seal check or a witnessed position precedes a forced recovery exactly if its term is below that one. No stored format changes.

**Old data.** A log below feature level 4, and a message without the field, have the number `term / 65,536`. History ids are therefore the same as before, and feed cursors stay valid.

**Tests.** `RollbackCheckTest.ordinaryElectionsDoNotStartAHistoryOrHideARollback` adds 65,536 to the stored terms instead of running that many elections.
`termThatAnEarlierVersionForcedKeepsItsHistoryId` covers old data.
