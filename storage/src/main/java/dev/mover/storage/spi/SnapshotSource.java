package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/**
 * The snapshots of one copy on the members of a namespace. One of them, the primary, defines what a
 * restore copies. The bulk of the data is in pieces, which any member may send and which the
 * receivers relay to each other. Thread-safe.
 */
public interface SnapshotSource {
  /** The size that a store gives its pieces. */
  int PIECE_BYTES = 1 << 20;

  /**
   * A request whose answer from any member is as good as the primary's. Receivers that make equal
   * requests share one answer.
   *
   * @param minimumVersion the version that the sender must have reached
   * @param stripeId if not empty, the pieces with this id are shared among the members that hold
   *     them. The others come from the primary unless it fails
   */
  record Piece(ByteString request, long minimumVersion, ByteString stripeId) {}

  /**
   * Writes a piece so that {@link ResourceStore#readStoredPiece} can read it. It neither modifies
   * nor retains the content.
   */
  @FunctionalInterface
  interface PieceWriter {
    void writePiece(ByteBuffer content) throws IOException;
  }

  /** Receives pieces from {@code source} and verifies them. */
  @FunctionalInterface
  interface VerifiedTransfer {
    void runTransfer(SnapshotSource source) throws IOException;
  }

  /** Throws {@link CorruptCopyException} unless received content is valid. */
  @FunctionalInterface
  interface Check {
    void runCheck() throws IOException;
  }

  /**
   * Streams the primary's answer to {@code request}, from a version no older than that of any piece
   * received so far. The stream throws if the source fails, so it is never silently truncated.
   */
  InputStream fetch(ByteString request) throws IOException;

  void receivePiece(Piece piece, PieceWriter writer) throws IOException;

  /** Returns whether the restore belongs to a move that may be the last of its drain. */
  default boolean isCritical() {
    return false;
  }

  /**
   * Repeats a transfer that failed verification, with each member as the only sender, until one
   * succeeds. If none does, throws {@code corruption}, unless a member failed for another reason.
   */
  void retryWithEachSender(CorruptCopyException corruption, VerifiedTransfer transfer)
      throws IOException;

  /**
   * Runs {@code check} unless another receiver passes the same one.
   *
   * @param checkId a hash of all that the check reads
   */
  void runSharedCheck(ByteString checkId, Check check) throws IOException;

  /**
   * Reports that a pass has ended with {@code remainingBytes} overwritten at the source meanwhile.
   * The storage node slows the resource's writers if the remainder does not shrink.
   */
  void reportRemainder(long remainingBytes);

  /**
   * Reports that this restore continues an interrupted one, so that its receivers can supply each
   * other from their files. {@code isStored} may read the disk, and is called by several threads.
   */
  void reportResumption(Predicate<Piece> isStored);
}
