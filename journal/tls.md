# TLS on blocking sockets

## Problem

Internal calls and NBD use blocking sockets, and three mechanisms depend on what a plain socket reports:

- A blocked writer treats keepalives that accumulate in its receive buffer as proof that the peer is alive.
- A timer ends a blocked write by closing the socket.
- A new NBD connection waits for every write that has reached the host on an older one.

The JDK's `SSLSocket.available()` counts only decrypted bytes. Substituting it would have timed out healthy peers,
and would have let an unread old write overwrite a newer acknowledged one after a reconnect.

## Options

| Option | Assessment |
|---|---|
| A TLS proxy beside each node | Hides the receive buffer in the same way, and a generic one cannot do NBD's STARTTLS. Not built |
| Own streams over `SSLEngine` | Exact counts and several records per system call, but handshake and key-update logic to maintain. Not built; the next step if bulk transfer is limited by system calls |
| `SSLSocket` layered on a retained TCP socket (chosen) | Only data passes through the TLS layer. Closing, timeouts and buffer counts use the TCP socket, and without TLS the two are one object |

For NBD, positions count ciphertext. The TLS layer reads through the existing counting stream, and the position of a
request is that count minus the plaintext still buffered from the current record. The barrier is therefore unchanged,
and its tests run both with and without TLS.

The challenge with the cluster secret still runs inside TLS, so a certificate from a shared corporate CA does not by
itself give access. Certificates are per host, not per node, because nodes trust each other fully. The JDK has no public
API to issue certificates; Bouncy Castle does only that.

## Cost

`bench drain` moved 726 resources (530 MiB) at 200 pushes/s on 8 reserved cores with a shared disk. Two runs without TLS took
18.5 and 21.1 s, and one between them with TLS took 26.4 s. Server CPU per push before the drain was 8.4 and 7.7 ms against 9.1 ms.
A second run with TLS was cut off by a time limit. The disk's contention makes the drain times weak evidence.
