# A follower of the feed stayed with a gateway that answered 503

**Found by** an independent test by a model.

**Symptom.** `repo changes --follow` with two gateway URLs printed nothing while the first gateway was cut off from the directory, although the second
served the feed.

**Cause.** The API client chose another gateway only after a connection error, and a cut-off gateway stays ready.

**Fix.** After a 503, the client's next request goes to the next ready gateway in its list. That applies to every command that retries.

**Tests.** `GatewayRotationTest`.

**Cost.** One probe of `/readyz` after each 503, with several URLs.
