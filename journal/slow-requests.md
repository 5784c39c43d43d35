# The log of slow requests

A push that took 6.2 s left no log line.

The phases are timed in `RoutedRequest`, which every transport uses. Passing a trace through each call from the HTTP handlers would have changed every signature on the way, so an HTTP request binds its trace in a scoped value.
A call outside that scope, such as an NBD request or a push that continues after a webhook, logs a line of its own.

The time in storage is not divided further: that needs fields in every response. The line names the member, whose metrics show its disk and its log.
An id is still assigned only on first use. A slow response that has already begun cannot carry it, so a client that needs the correlation sends `X-Request-Id`.
