# Slow shallow clones blocked pushes

**Found by** an independent test by a model.

**Symptom.** Beside five slow `git clone --depth=1` of a 120 MiB file, a push to that repository got no answer.

**Cause.** A response that decoded a large delta took three times its size from the work pool, and kept that until its client had read the whole pack.

**Fix.** A response decodes an object above 1 MiB with working memory, and releases that before it writes. `DecodedData` keeps one copy in the response pool,
or, once that is half full, slices of at most 4 MiB, for each of which it decodes the object again. A temporary file would have needed a disk budget of its own.

**Test.** `FetchMemoryTest`.

**Cost.** While the pool is half full, an object is decoded once for each slice, up to 64 times. Each such object clears the response's object cache. Not measured.
