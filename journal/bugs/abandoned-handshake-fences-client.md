# abandoned-handshake-fences-client

**Found by** an independent test by a model.

**Symptom.** A client gave up a handshake with a cut-off gateway and connected to another. When the partition ended, its writes got `EIO`.

**Cause.** The first gateway replayed an unconditional `OPEN_SESSION` for the whole hold timeout, and never looked at its client again.

**Fix.** The gateway reads the fence, checks that the client is still connected, and opens the session on the condition that the fence is unchanged.
If it has changed, all three steps are repeated. `WriteRequest.checks_session` makes the condition hold for a volume's first session too; only the leader's admission reads it.
During the handshake, TCP keepalives detect within 4 s a client whose close was lost in the partition.

**Rejected.** Opening the session at the first request. A delayed first request of the abandoned connection could then win against the live one.

**Tests.** In `NbdFencingTest`, also with TLS, `abandonedHandshakeFencesNoLaterConnection` and `heldHandshakeOfAConnectedClientFencesTheSessionThatOvertookIt`;
`AdmissionTest.checkedSessionZeroIsNoWildcard`. No test covers the keepalives. The original case passes.
`MoveInterleavingTest.aWriteThatOvertakesActivateIsAppliedOnlyAfterIt` now connects before the move, because a handshake begins with a read.

**Cost.** A handshake needs one more read and 1 ms. A client that is unreachable for 4 s during a held handshake must connect again. A client that disappears
without a close less than 4 s before its handshake proceeds still counts as connected.
