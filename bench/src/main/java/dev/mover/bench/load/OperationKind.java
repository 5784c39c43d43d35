package dev.mover.bench.load;

/**
 * The categories under which latencies are recorded. A resource belongs to the source if it was
 * created there, also after its move. The git reads are ref listings, fetches and shallow clones.
 */
public enum OperationKind {
  PUSH("push"),
  SOURCE_PUSH("push, source"),
  OTHER_NAMESPACE_PUSH("push, other namespaces"),
  BUSY_REPOSITORY_PUSH("push, busy repository"),
  ADVERTISED_PUSH("advertisement + push"),
  REF_LISTING("ref listing"),
  FETCH("fetch"),
  SHALLOW_CLONE("shallow clone"),
  SOURCE_READ("read, source"),
  OTHER_NAMESPACE_READ("read, other namespaces"),
  BUSY_REPOSITORY_READ("read, busy repository"),
  STOCK_GIT_PUSH("git commit + git push"),
  VOLUME_WRITE("volume write"),
  VOLUME_READ("volume read"),
  PROBE_WRITE("probe write");

  private final String label;

  OperationKind(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }

  /** Returns whether each operation of this kind is also recorded under a general kind. */
  boolean isSubset() {
    return switch (this) {
      case SOURCE_PUSH,
          OTHER_NAMESPACE_PUSH,
          BUSY_REPOSITORY_PUSH,
          SOURCE_READ,
          OTHER_NAMESPACE_READ,
          BUSY_REPOSITORY_READ ->
          true;
      case PUSH,
          ADVERTISED_PUSH,
          REF_LISTING,
          FETCH,
          SHALLOW_CLONE,
          STOCK_GIT_PUSH,
          VOLUME_WRITE,
          VOLUME_READ,
          PROBE_WRITE ->
          false;
    };
  }
}
