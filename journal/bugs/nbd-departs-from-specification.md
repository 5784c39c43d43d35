# nbd-departs-from-specification

**Found by** an independent review by a model.

**Symptom.** Of 1,000 writes before `NBD_CMD_DISC`, 256 were applied if the client closed its socket at once.

**Cause.** The first reply made the client reset the connection. The gateway then closed the socket with its unread requests.

**Fix.** `NbdSocket` discards output after such a failure, below TLS. The gateway applies the writes that it has received, and skips the reads.
Bytes that the client's kernel had not sent are lost with the reset, which no server can prevent.

**Shutdown** needed no change. The specification recommends completing the requests in progress and then disconnecting, as the gateway does.
Answering with `NBD_ESHUTDOWN` is an option for a faster shutdown. `NO_HOLE` [remains](no-hole-reserves-nothing.md).

**Test.** `NbdFencingTest.writesBeforeADisconnectRequestApplyAlthoughTheClientReadsNoReply`, also with TLS.

**Cost.** A reconnect after a reset also waits for the writes in the socket buffer.
