# A given-up copy acknowledged a push that was in flight

**Found by** an independent test by a model.

**Symptom.** A large push was on its way to a partitioned namespace during `declare-lost`. It was acknowledged after the recovered copy had taken
other pushes, and was lost.

**Cause.** A gateway checked for the declaration only before it sent an attempt, and confirmed it without waiting for its attempts. A review by a
model found a second path: the declaration was committed while the last heartbeat of a cut-off gateway was still fresh, and only the confirmation
after it failed.

**Fix.** The gateway checks again when an answer arrives, and for each part of a streamed response. It discards an answer from a namespace that is
declared lost or has a new incarnation, and replays the request with an unknown outcome. Git, NBD and the API share that path.

`declare-lost` has two phases. It first suspends the namespace, which is reversible, and declares the loss only if every gateway has confirmed that
suspension and it is still in force. A missing confirmation or the heartbeat of a ready member ends it. Demanding a newer heartbeat instead would only
have narrowed the window.

**Tests.** `LostNamespaceTest`, `RemovalTransitionsTest`, and the first case of `PartitionedNamespaceTest`.
That case fails without the suspension: its final move out of the namespace never switches.

**Cost.** A new directory command at feature level 3: `declare-lost` needs the directory and every gateway at 0.3.0, and waits for one more round of
heartbeats, about 3 s by their intervals. Two map lookups per answer; not measured.
