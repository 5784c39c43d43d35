# Items of a bulk create that had an error were created later

**Found by** an independent test by a model.

**Symptom.** Some items whose namespace had timed out were live a minute later.

**Cause.** A coordinator commits a reservation whose copy exists. A single create marks that unknown outcome with 503, but an item had only a message.

**Fix.** An item has an `errorCode`, and the message of an UNAVAILABLE one says that the resource may still be created.

**Tests.** `BulkCreateOutageTest`.
It fails if the items have no `errorCode`.

**Cost.** One more field in the response.
