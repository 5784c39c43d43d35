package dev.mover.volume.nbd;

/** The result of a handshake. */
record Negotiation(
    String exportName,
    NbdExport export,
    long sizeBytes,
    boolean structuredReplies,
    boolean allocationContext) {
  /** Omits {@code exportName}, which is a secret. */
  @Override
  public String toString() {
    return export.toString();
  }
}
