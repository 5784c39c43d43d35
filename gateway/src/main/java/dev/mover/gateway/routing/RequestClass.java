package dev.mover.gateway.routing;

/** The requests that share a queue and a window of a {@link NamespaceLimiter}. */
public enum RequestClass {
  PUSH(256, 64),
  /** The first request of a push. It must not queue behind fetches and ref listings. */
  PUSH_ADVERTISEMENT(256, 64),
  READ(256, 64),
  /** A streamed attempt occupies a connection and a thread of the storage node. */
  STREAMED_PUSH(64, 32),
  STREAMED_READ(64, 32),
  /** Volume and API requests, whose concurrency is bounded where they enter the gateway. */
  UNLIMITED(Integer.MAX_VALUE, Integer.MAX_VALUE);

  final int maxWindowSize;
  final int maxAttemptsPerResource;

  RequestClass(int maxWindowSize, int maxAttemptsPerResource) {
    this.maxWindowSize = maxWindowSize;
    this.maxAttemptsPerResource = maxAttemptsPerResource;
  }
}
