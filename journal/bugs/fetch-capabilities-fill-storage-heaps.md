# Capability words of fetches filled the storage heaps

**Found by** an independent test by a model.

**Symptom.** About 60 unread fetches of 970 KB, each with 200,000 distinct words after its wants, ended a storage node with `OutOfMemoryError`. A read token sufficed.

**Cause.** `FetchRequest` kept every word of every `want` line, at about 88 bytes for 5 of input, and was charged only the line's length.

**Fix.** It keeps only the twelve capabilities that the server acts on. The `deepen`, `filter` and `ref-prefix` lines that are kept as text are charged
for each copy, and so is a request that a damaged replica holds for another member.

**Tests.** `FetchRequestTest`, `FetchMemoryTest`, `ReadServiceTest`.
`ReadServiceTest` fails if the held request is not charged.

**Cost.** A want or have is charged 101 bytes instead of 85, so the largest fetch that fits a heap has a sixth fewer.
