# `--deepen=N` received the pack of a concurrent `--depth=N`

**Found by** an independent test by a model.

**Symptom.** A fetch announced a boundary at depth 65 and sent a pack that ended at depth 60.

**Cause.** The key of a shared enumeration listed the options that change the pack, and omitted `deepen-relative`.

**Fix.** The key covers every option except a list of those that change only negotiation or framing.

**Test.** `FetchRequestTest`. **Cost.** None.
