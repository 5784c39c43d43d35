package dev.mover.volume.nbd;

/** Why a gateway refused a client's handshake or closed its connection. */
public enum RefusalReason {
  CONNECTION_LIMIT,
  HANDSHAKE_TIMEOUT,
  /** The export name is invalid, expired or revoked. */
  UNAUTHENTICATED,
  /** The attachment is stale, or the directory or the namespace is unavailable. */
  OPEN_FAILED,
  /** The client violated the NBD or TLS protocol, or the order of connections. */
  PROTOCOL_ERROR,
  /** The client stopped inside a request, or stopped reading replies. */
  STALLED
}
