# API bodies exhausted a gateway's heap

**Found by** an independent test by a model.

**Symptom.** 64 requests of 6 KB with a read token, each inflating to 4 MiB of tiny JSON objects, ended a gateway.

**Cause.** Neither the body nor its tree was charged to the memory budget. Nor were responses, feed pages, a spool's copy buffer, or the capability
words of a queued push.

**Fix.** A body reserves memory as it arrives. Before it is parsed, it reserves an upper bound of its tree, from a count of its delimiters. It gets
503 if that is not available, and 413 if it can never be. A query's response is charged until the client has read it, and a feed page while it is
built. A push keeps only the capabilities that mover uses. Pages of the administrators' listings are charged once encoded, but not while they are
built.

**Tests.** `ApiServiceTest`.

**Cost.** One more pass over a body. Feed polls wait for memory, 1 KiB for each item of their limit. Not measured.
