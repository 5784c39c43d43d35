# delivered-position-misses-running-read

**Found by** a model that read the code.

**Symptom.** A reconnect could miss writes that had reached the gateway. The opposite race counted bytes twice, and the reconnect then waited for input that did not exist.

**Cause.** The bytes in the socket and the bytes already read were added while a read moved some from one to the other.

**Fix.** The sum is taken again until no read has run during it.

**Test.** `NbdTransportTest`. Neither race was observed on a cluster.

**Cost.** None measured.
