# Slow fetches below 1 MiB were outside the memory budget

**Found by** an independent test by a model.

**Symptom.** A thousand fetches with 12,000 haves each, whose clients did not read, filled a heap of 1 GiB.

**Cause.** `WorkingMemory` charged nothing below 1 MiB. That suits work that the processors bound, but not memory that a client holds.

**Fix.** Requests and the objects of responses are charged in units of 16 KiB, which includes a response's object cache and a listing's buffer. A
waiting fetch drops its read buffers. Long acknowledgments and shallow lists are charged too, and are written after the working memory is released.
The first 16 KiB stay uncharged, so that an ordinary fetch is served while the pool is full.

**Tests.** `FetchMemoryTest`.

**Cost.** A fetch above 16 KiB is replayed by its gateway, and at last refused with 503, while its repository has used up its share of the pool. A fetch with more than 16 KiB
of acknowledgments or shallow lines computes them twice. Not measured.
