# fan-out-exhausts-threads

**Found by** a review of the code by a model.

**Symptom.** Each request for `/metrics/nodes` took one platform thread for each node, as did the node list, the feed and other
requests that call many nodes. With silent nodes and 1,024 requests, that is 180,000 threads for 60 namespaces (calculated; a test
with 8 nodes showed the threads). A gateway halts when it cannot start one. Each scrape also kept its own samples on the heap.

**Cause.** `ParallelTasks.runAll` starts platform threads, which are meant for work on disks.

**Fix.** These requests use `runAllCalls`, which waits on virtual threads. Concurrent requests for `/metrics/nodes` share one scrape.

**Test.** `NodeScrapeTest`. Its first case fails without the fix.

**Cost.** A request may get the samples of a scrape that began a few seconds before it. Not measured.
