# slow-ref-listings-exhaust-heaps

**Found by** an independent test by a model.

**Symptom.** A few thousand unread advertisements of 15,000 refs, sent with one read token, ended a storage node or a gateway that
had a heap of 1 GiB.

**Cause.** The buffers of a streamed RPC grow to 128 KiB at both ends, and were in no pool. Storage reserved them only for a pack,
and the gateway never.

**Fix.** On storage, a response that overflows its packet buffer reserves 256 KiB of `fetch_requests` before its first byte, or is
answered RETRY. On the gateway, a response above 16 KiB, pack or listing, adds 256 KiB to its connection's charge within its
token's share, or is refused.

**Test.** `FetchMemoryTest.longRefListingReservesItsConnectionOrIsRetryable`,
`ConnectionMemoryTest.longResponsesOfOneTokenFillItsShareUntilTheyEnd` and `ResumableReadTest.onlyALongResponseNeedsAdmission`.

**Cost.** By calculation, one token can have about 1,300 long responses in progress for each GiB of a gateway's heap. A further
clone gets 503, or is cut if its response has begun. Speed was not measured.
