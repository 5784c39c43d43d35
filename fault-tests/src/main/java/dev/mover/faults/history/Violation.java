package dev.mover.faults.history;

/** A broken promise and the evidence for it. */
public record Violation(Promise promise, String evidence) {
  /** The checked promises; docs/guarantees.md states each. */
  public enum Promise {
    DURABLE_WRITES,
    MONOTONIC_READS,
    SINGLE_WRITER,
    GUARDED_DELETION,
    ERASED_OBJECTS,
    BOUNDED_PAUSE,
    SAFE_CLEANUP,
    NO_PHANTOM_WRITES,
    ATOMIC_WRITES,
    COMPLETE_REFLOG,
    ENFORCED_POLICY,
    ENFORCED_KEYS,
    COMPLETE_FEED,
    MOVES_END,
    EQUAL_REPLICAS,
    RECOVERY,
    NO_UNEXPECTED_EXIT
  }
}
