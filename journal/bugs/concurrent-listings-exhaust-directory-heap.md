# Concurrent listings exhausted the directory's heap

**Found by** an independent test by a model.

**Symptom.** 1,500 concurrent listings of 10,000 repositories ended the directory's leader with `OutOfMemoryError`.

**Cause.** Each query built its whole page on its own thread, and nothing bounded their number.

**Fix.** A listing reserves an estimate of its page in the `responses` pool until it is sent. Each kind of listing takes its turn. Lookups by name or id reserve nothing.

**Test.** `ListingMemoryTest`. In the original case, no node exited.

**Cost.** Under such a load, listings wait, and fail as unavailable once their caller's timeout ends. Not measured.
