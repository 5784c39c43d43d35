# `rebuild-group` took a refused call for a stopped member

**Found by.** An independent test by a model.

**Symptom.** With a wrong secret on the survivor, or the other members frozen, the rebuild was accepted beside two running members, and both groups acknowledged pushes.

**Cause.** Every failed status call counted as "not running", including that of a member that was still starting.

**Fix.** After a failed call, `RpcClient.isListening` opens a plain connection. A member has stopped only if that is refused, times out, or is closed before
any request, as a proxy without a backend does. The command now follows the node's `addressOverrides`, so that it tests the route that the node uses.

**Test.** `GroupRebuilderTest.memberThatAcceptsConnectionsButReportsNoStatusPreventsARebuild`.

**Cost.** Up to 3 s more for each powered-off host. Another program that listens on a lost member's address must be stopped first.
