# Intermittent test failures

Each failure of a CI run, or race found by reading, with its cause and its fix.

| Test | Cause | Fix |
|---|---|---|
| `MultiplexedCallTest.requestIsNotResentAfterItsConnectionCloses`, failed once | By reading: the proxy was still iterating its live queue of sockets when the client reconnected, and closed the new connection too | The proxy closes a copy of the queue |
| `RpcCallTest`, failed once | [A pause was blamed on the peer](bug-pause-blamed-on-peer.md) | In the product |
| `RpcFaultTest`, `MultiplexedCallTest`, by reading | They released an ephemeral port and bound it again, which another process could take | A proxy keeps the address across the restart |
