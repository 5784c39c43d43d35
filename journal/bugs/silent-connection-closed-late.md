# silent-connection-closed-late

**Found by** an independent test by a model.

**Symptom.** An HTTP connection that was silent before or inside its request head was closed after 10 minutes, not the documented 5.

**Cause.** At the first idle timeout Jetty only shuts down the output, and closes the socket at the second.

**Fix.** `ChargedEndPoint` closes such a connection at the first. It came with the fix of
[unauthenticated-headers-exhaust-heap](unauthenticated-headers-exhaust-heap.md).

**Test.** `ConnectionMemoryTest.firstIdleTimeoutClosesAConnectionWithoutACompleteHead` fails without it.

**Cost.** None.
