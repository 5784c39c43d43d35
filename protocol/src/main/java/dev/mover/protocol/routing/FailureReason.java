package dev.mover.protocol.routing;

/** With any reason but {@link #UNKNOWN_OUTCOME}, the write was not and never will be applied. */
public enum FailureReason {
  /** The resource does not exist, or is closed. */
  NOT_FOUND,
  FENCED,
  INVALID,
  /** The hold timed out; the user may retry. */
  UNAVAILABLE,
  /** The hold timed out while the namespace was out of disk space. */
  NO_SPACE,
  /** The hold timed out after an attempt that may have been applied, or may be applied later. */
  UNKNOWN_OUTCOME
}
