# queued-requests-exceed-hold-timeout

**Found by** an independent test by a model.

**Symptom.** With a hold timeout of 5 s and no storage node, 227 of 256 reads had no reply after 30 s. A single write failed after two timeouts.

**Cause.** Each call to storage had a whole timeout: each batch, each repetition of a failed read, and the renewal of the session.

**Fix.** `HoldClock` gives a request one deadline for all queues and calls. It counts from the arrival in the socket's buffer, sampled each second, but not
while storage completes earlier requests of the same kind, or the connection waits for its client. An expired request still gets a call of 1 s, so that a healthy
namespace answers it. The renewal continues in the background after the failure is reported, and all later I/O waits for it. A handshake has one deadline too.
`VolumeReader` repeats a broken response until that deadline, and at least once; its limit of 30 s had included the held time.

**Tests.** `NbdHoldTest`, `HoldClockTest`. The original case passes.

**Cost.** A reply can come a few seconds after the timeout. A request that TCP keeps in the client counts from its arrival. Speed was not measured.
