# Ordinary pushes were refused because of a stored delta chain

**Found by** an independent test by a model.

**Symptom.** After 41 pushes that each appended a row to 107 MiB of files, every further push failed with `decoded size in bytes is ...`.

**Cause.** The limit on the work of a push counted every step of the stored chain of each thin base, and the node's own merges make those chains 50 deep.

**Fix.** A stored base counts with its size, and its chain with 1/64. Omitting the chain would let a small push demand unbounded work from a chain of depth 4,095.

**Test.** `StoredChainTest`.

**Cost.** A crafted push can cause up to 64 times as much copying as before, until it is refused. A push that changes about 1 GiB of files whose stored chains are deeper than 128 can still be refused.
