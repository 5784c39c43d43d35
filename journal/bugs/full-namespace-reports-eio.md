# full-namespace-reports-eio

**Found by** an independent test by a model.

**Symptom.** A write to a volume in a full namespace failed with `EIO`, so a client could not tell a lack of space from a fault.

**Cause.** Storage named the cause only in the text of its `RETRY`, and the gateway mapped every failure to `EIO`.

**Fix.** `AccessResponse.is_out_of_space` marks the refusal. A hold that ends after such an answer fails as `NO_SPACE`, which NBD reports as `ENOSPC`.
The write is still held first, because a member with space may take over. After an attempt with an unknown outcome the error remains `EIO`.

**Tests.** `NbdServerTest.reportsAFullNamespaceAsNoSpace`, `DiskSpaceLimitTest.volumeStaysReadableAfterATrimAndAConnectionThatNoMemberCanStore`.

**Cost.** One field. With an older storage node or gateway the error is `EIO`.
