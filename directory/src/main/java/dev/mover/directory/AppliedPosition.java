package dev.mover.directory;

import com.google.protobuf.ByteString;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.directory.KeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The log position that a database includes: every command up to {@code completeIndex}, and the
 * first {@code commandCount} commands of the next index. It is written in the same transaction as
 * each command, because RocksDB may flush between two commands that share an index.
 */
record AppliedPosition(long completeIndex, int commandCount) {
  /** The version of every key and value in the database. */
  private static final int FORMAT_VERSION = 1;

  private static final int POSITION_BYTES = Long.BYTES + 2 * Integer.BYTES;

  static final String KEY = "applied-position";

  static AppliedPosition readFrom(KeyValueStore store) throws IOException {
    ByteBuffer value =
        store
            .get(KEY)
            .orElseThrow(() -> new IOException("the directory database has no key " + KEY))
            .asReadOnlyByteBuffer();
    int formatVersion = value.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "the directory database has format version "
              + formatVersion
              + ", expected "
              + FORMAT_VERSION);
    }
    return new AppliedPosition(value.getLong(), value.getInt());
  }

  /** Returns the term of the stored position, which {@link #readFrom} has accepted. */
  static EntryTerm readTerm(KeyValueStore store) throws IOException {
    return EntryTerm.parseFrom(store.get(KEY).orElseThrow().substring(POSITION_BYTES));
  }

  /**
   * {@code term} follows the position, where version 0.3.0 ignores it and its next write drops it.
   */
  void writeTo(KeyValueStore store, EntryTerm term) {
    ByteBuffer value = ByteBuffer.allocate(POSITION_BYTES);
    store.put(
        KEY,
        ByteString.copyFrom(
                value.putInt(FORMAT_VERSION).putLong(completeIndex).putInt(commandCount).flip())
            .concat(term.toByteString()));
  }

  /** Returns the position after one more command, whose log index is {@code index}. */
  AppliedPosition addCommand(long index) {
    return new AppliedPosition(index - 1, completeIndex == index - 1 ? commandCount + 1 : 1);
  }

  boolean isAfter(AppliedPosition other) {
    return completeIndex == other.completeIndex
        ? commandCount > other.commandCount
        : completeIndex > other.completeIndex;
  }
}
