# read-token-takes-all-nbd-connections

**Found by** an independent test by a model.

**Symptom.** A client with a read token for one volume opened 4,095 idle NBD connections. The gateway then closed every other user's new connection.

**Cause.** The limit on connections was one counter, with no share for an owner.

**Fix.** The readers of a volume, and its writers, each hold at most three quarters of what the others leave. A further handshake gets an error that says so.
The memory budget's own shares were not used, because they would also refuse a connection while other pools are full.

**Test.** `NbdMemoryTest.readersOfOneVolumeHoldOnlyTheirShareOfTheConnections`. In the original case the client gets 3,071 connections, and another volume is served.

**Cost.** One volume's readers can no longer use the last quarter of the limit. A token for many volumes has a share for each.
