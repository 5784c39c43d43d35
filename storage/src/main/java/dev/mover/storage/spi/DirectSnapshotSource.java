package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** A source with one sender and one receiver, so that every request is a {@link #fetch}. */
public abstract class DirectSnapshotSource implements SnapshotSource {
  @Override
  public void receivePiece(Piece piece, PieceWriter writer) throws IOException {
    try (InputStream content = fetch(piece.request())) {
      writer.writePiece(ByteBuffer.wrap(content.readAllBytes()));
    }
  }

  @Override
  public void retryWithEachSender(CorruptCopyException corruption, VerifiedTransfer transfer)
      throws IOException {
    throw corruption;
  }

  @Override
  public void runSharedCheck(ByteString checkId, Check check) throws IOException {
    check.runCheck();
  }

  @Override
  public void reportResumption(Predicate<Piece> isStored) {}

  @Override
  public void reportRemainder(long remainingBytes) {}
}
