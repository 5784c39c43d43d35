package dev.mover.protocol.transfer;

/** Why a step of a transfer failed. */
public record TransferFailure(Kind kind, String message) {
  public enum Kind {
    TRANSIENT,
    /** The data of one snapshot failed verification. Another primary may have intact data. */
    CORRUPT_SOURCE,
    /** Repeating the transfer cannot help, so the move is aborted. */
    PERMANENT
  }

  public static TransferFailure createTransient(String message) {
    return new TransferFailure(Kind.TRANSIENT, message);
  }
}
