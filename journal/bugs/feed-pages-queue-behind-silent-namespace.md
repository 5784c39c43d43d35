# Feed readers queued for memory behind a silent namespace

**Found by** an independent test by a model, before release.

**Symptom.** With one namespace paused, 400 concurrent readers of the feed waited up to 20 s for a page of one item, and 113 got 503.
Other large responses for the same token were refused meanwhile.

**Cause.** A page reserved memory for its whole `limit`, 9.8 MiB by default, and held it during the 3 s timeout of the silent namespace.

**Fix.** A page first asks each namespace for one record, without a reservation. It then reserves the shares of the directory and of the
namespaces that have more, and reads those again. The pool's description in refusals now names API requests too.

**Tests.** `FeedRoutesTest`.

**Cost.** A second call to each namespace with more than one change; not measured. If a namespace stops answering between its two calls,
the pages that are at that point hold their reservations for its timeout.
