# pause-blamed-on-peer

**Found by** a review by a model, after `RpcCallTest` had failed on a loaded host.

**Symptom.** A call with a timeout of 60 s failed as unreachable after 2 s, in its connection's handshake.

**Cause.** Each read of a handshake or a call had one socket timeout of 2 s of elapsed time. After a pause of the host, or
of a process that holds both ends, the reader woke before its peer had run. Writes and multiplexed reads already counted
timer intervals for that reason. A multiplexed connection also gave every step of its handshake the same 2 s.

**Fix.** `TimedReads` waits in eight intervals, for calls and, below the TLS layer, for handshakes. A pause uses up one.

**Rejected.** Repeating the handshake until the call's deadline. A frozen process's kernel accepts connections, so the 2 s
are what moves a group's client to the next member, and each repetition would add them to a failover. Those clients
already repeat an unsent call. A peer that is silent for 2 s while this process runs is therefore still unreachable.

**Test.** `TimedReadsTest.pauseOfTheHostIsNotAttributedToThePeer` fails without the fix. The original failure was not reproduced.

**Cost.** A waiting read wakes four times a second. Not measured.
