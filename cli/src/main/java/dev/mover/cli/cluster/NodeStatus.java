package dev.mover.cli.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The observed state of a local node.
 *
 * @param namespace null for a spare that has none yet, and unless the role is storage
 * @param pid null if the node is stopped
 */
public record NodeStatus(
    String id,
    String role,
    @Nullable String namespace,
    State state,
    boolean leader,
    @Nullable Long pid,
    String address,
    String dataDirectory) {
  /** How far a node is from serving requests. */
  public enum State {
    STOPPED,
    /** The process exists but does not answer: it is starting, suspended or overloaded. */
    UNRESPONSIVE,
    /** The node answers, but is waiting for its peers or catching up. */
    RECOVERING,
    READY;

    public boolean isListening() {
      return this == RECOVERING || this == READY;
    }
  }
}
