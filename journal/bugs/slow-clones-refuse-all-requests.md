# slow-clones-refuse-all-requests

**Found by** an independent test by a model.

**Symptom.** About 1,700 slow clones of one repository, each with its own token, made a gateway with a heap of 1 GiB refuse every push and API request.
The fix of [slow-ref-listings-exhaust-heaps](slow-ref-listings-exhaust-heaps.md) had caused this; no release had it.

**Cause.** Long responses were shared only by token, and could fill the total at which every request is refused.

**Fix.** A repository's long responses have a share as a token does. All of them together stop at 15/16 of the pool's limit and 1% of the heap, which leaves the rest to other requests.

**Test.** `ConnectionMemoryTest.longResponsesOfManyTokensLeaveSpaceForOtherRequests`.

**Cost.** By calculation, one repository can have about 1,300 long responses in progress for each GiB of a gateway's heap, whatever the number of tokens.
