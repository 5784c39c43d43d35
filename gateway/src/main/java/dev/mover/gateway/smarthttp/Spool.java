package dev.mover.gateway.smarthttp;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.gateway.http.HttpError;
import dev.mover.runtime.file.SpoolFile;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.text.Sizes;
import dev.mover.storage.spi.ResourceAccess;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request or response body that can be replayed. Its start is in memory, and the rest in a file
 * that is unlinked when it is opened, so a crash leaves nothing behind. One thread uses a spool,
 * and one of its streams at a time. Once it is complete, {@link #writeTo} is thread-safe.
 */
class Spool implements ResourceAccess.RequestBody, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Spool.class);
  private static final int MAX_HEAD_BYTES = 1 << 20;
  private static final int FIRST_READ_BYTES = 16 << 10;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Each access to the file takes two thread switches, which cost more than copying 64 KiB. */
  private static final int LARGE_BUFFER_BYTES = 448 << 10;

  private static final long MIN_BYTES_FOR_LARGE_BUFFER = 2 << 20;

  /** The JDK copies all that remains of a write for each part that a socket accepts. */
  private static final int MAX_WRITE_BYTES = 320 << 10;

  private static final int UNRESERVED_BUFFER_BYTES = 4 << 10;

  private final Path directory;
  private final MemoryAccount account;
  private final SharedLimit.Usage disk;
  private final LongPredicate canAppend;
  private @Nullable MemoryReservation memory;
  private byte[] head = new byte[0];
  private @Nullable SpoolFile tail;
  private long sizeBytes;

  /** The position of the oldest byte in {@link #tail}, which {@link #rotateContent} advances. */
  private long startOffset;

  /** {@code canAppend} tests the total size that a {@link #tryAppend} would reach. */
  Spool(Path directory, MemoryAccount account, SharedLimit.Usage disk, LongPredicate canAppend) {
    this.canAppend = canAppend;
    this.directory = directory;
    this.account = account;
    this.disk = disk;
  }

  /**
   * Stores all of {@code input}. After an exception the spool holds a prefix of it.
   *
   * @param expectedBytes the length of {@code input}, or -1 if it is unknown
   * @throws HttpError TOO_LARGE past {@code maxBytes}; UNAVAILABLE if there is no space
   */
  void readFrom(InputStream input, long expectedBytes, long maxBytes) throws IOException {
    int headBytes =
        expectedBytes < 0 || expectedBytes >= MAX_HEAD_BYTES
            ? MAX_HEAD_BYTES
            : (int) expectedBytes + 1;
    // A body of unknown length reserves memory as it arrives, since most are small.
    int limit = expectedBytes < 0 ? FIRST_READ_BYTES : headBytes;
    while (limit > head.length && tryReserveHead(limit)) {
      byte[] received = input.readNBytes(limit - head.length);
      head = head.length == 0 ? received : Bytes.concat(head, received);
      sizeBytes = head.length;
      checkSize(Math.max(sizeBytes, expectedBytes), maxBytes);
      if (head.length < limit) {
        return;
      }
      limit = Math.min(4 * limit, headBytes);
    }
    try (MemoryReservation bufferMemory = account.tryReserve(BUFFER_BYTES)) {
      int bufferBytes = bufferMemory == null ? UNRESERVED_BUFFER_BYTES : BUFFER_BYTES;
      if (bufferMemory != null
          && mayUseLargeBuffer(expectedBytes)
          && bufferMemory.tryResize(LARGE_BUFFER_BYTES)) {
        bufferBytes = LARGE_BUFFER_BYTES;
      }
      byte[] buffer = new byte[bufferBytes];
      for (int length; (length = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        appendToTail(buffer, 0, length);
        sizeBytes += length;
        checkSize(sizeBytes, maxBytes);
      }
    }
  }

  /**
   * Returns false if there is no space, after which only {@link #rotateContent} and {@link
   * #writeTo} may use the content.
   */
  boolean tryAppend(byte[] source, int offset, int length) {
    if (!canAppend.test(sizeBytes + length)) {
      return false;
    }
    try {
      appendToTail(source, offset, length);
    } catch (HttpError e) {
      return false;
    }
    sizeBytes += length;
    return true;
  }

  /**
   * Sends a range of what {@link #tryAppend} has stored. Like {@link #openAppended}, it may run
   * beside further appends if the range is within whole blocks of 64 KiB.
   */
  void writeRange(long startOffset, long endOffset, OutputStream output, byte[] buffer)
      throws IOException {
    if (startOffset < endOffset) {
      writeRange(
          Objects.requireNonNull(tail), startOffset, endOffset - startOffset, output, buffer);
    }
  }

  /** Opens what {@link #tryAppend} has stored as a buffered stream, which need not be closed. */
  InputStream openAppended(long offset) {
    return new BufferedInputStream(Objects.requireNonNull(tail).openStream(offset), BUFFER_BYTES);
  }

  /**
   * Appends {@code length} bytes without growing, by moving as many of the oldest to {@code
   * output}. The content is from {@link #tryAppend}. After a write error, all content moves to
   * {@code output}, and so do later bytes.
   */
  void rotateContent(byte[] source, int offset, int length, OutputStream output)
      throws IOException {
    if (tail == null || sizeBytes < length) {
      // Rotating through a file of a few bytes would take a call for each few bytes.
      writeTo(output);
      sizeBytes = 0;
      startOffset = 0;
      output.write(source, offset, length);
      return;
    }
    for (int index = offset, end = offset + length; index < end; ) {
      int byteCount = (int) Math.min(Math.min(end - index, BUFFER_BYTES), sizeBytes - startOffset);
      writeRange(tail, startOffset, byteCount, output);
      try {
        tail.writeBytes(startOffset, source, index, byteCount);
      } catch (IOException e) {
        logWriteFailure(e);
        // The range of the failed write has already been sent.
        writeRange(tail, startOffset + byteCount, sizeBytes - startOffset - byteCount, output);
        writeRange(tail, 0, startOffset, output);
        sizeBytes = 0;
        startOffset = 0;
        output.write(source, index, end - index);
        return;
      }
      startOffset = (startOffset + byteCount) % sizeBytes;
      index += byteCount;
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Opens the content as a buffered stream, which need not be closed. */
  InputStream openForParsing() throws IOException {
    InputStream headStream = new ByteArrayInputStream(head);
    if (tail == null) {
      return headStream;
    }
    return new SequenceInputStream(headStream, new BufferedInputStream(tail.openStream(0)));
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    try (MemoryReservation buffer =
        mayUseLargeBuffer(sizeBytes) ? account.tryReserve(LARGE_BUFFER_BYTES) : null) {
      writeTo(output, buffer == null ? BUFFER_BYTES : LARGE_BUFFER_BYTES);
    }
  }

  private boolean mayUseLargeBuffer(long contentBytes) {
    return contentBytes >= MIN_BYTES_FOR_LARGE_BUFFER
        && account.hasSpareMemory(LARGE_BUFFER_BYTES, /* percent= */ 50);
  }

  /** The caller has reserved a {@code bufferBytes} above the default. */
  void writeTo(OutputStream output, int bufferBytes) throws IOException {
    output.write(head);
    if (tail != null) {
      // A failed append may have left a part of its bytes in the file.
      writeRange(tail, startOffset, sizeBytes - head.length - startOffset, output, bufferBytes);
      writeRange(tail, 0, startOffset, output, bufferBytes);
    }
  }

  private static void writeRange(SpoolFile file, long offset, long length, OutputStream output)
      throws IOException {
    writeRange(file, offset, length, output, BUFFER_BYTES);
  }

  private static void writeRange(
      SpoolFile file, long offset, long length, OutputStream output, int bufferBytes)
      throws IOException {
    writeRange(file, offset, length, output, new byte[(int) Math.min(length, bufferBytes)]);
  }

  private static void writeRange(
      SpoolFile file, long offset, long length, OutputStream output, byte[] buffer)
      throws IOException {
    InputStream content = ByteStreams.limit(file.openStream(offset), length);
    // The file verifies whole blocks, so a first read that ends with one avoids reading any twice.
    int readBytes =
        buffer.length - (buffer.length > BUFFER_BYTES ? (int) (offset % BUFFER_BYTES) : 0);
    for (int byteCount; (byteCount = content.read(buffer, 0, readBytes)) > 0; ) {
      readBytes = buffer.length;
      for (int start = 0; start < byteCount; start += MAX_WRITE_BYTES) {
        output.write(buffer, start, Math.min(byteCount - start, MAX_WRITE_BYTES));
      }
    }
  }

  @Override
  public void close() throws IOException {
    discardContent();
  }

  /** Releases the memory and the disk space before the spool is closed. */
  void discardContent() throws IOException {
    try (disk;
        MemoryReservation _ = memory) {
      memory = null;
      head = new byte[0];
      if (tail != null) {
        tail.close();
      }
    }
  }

  private boolean tryReserveHead(int headBytes) {
    if (memory != null) {
      return memory.tryResize(headBytes);
    }
    memory = account.tryReserve(headBytes);
    return memory != null;
  }

  private void appendToTail(byte[] source, int offset, int length) throws HttpError {
    if (!disk.tryAdd(length)) {
      throw HttpError.unavailable(
          "requests in progress exceed gateway.maxSpoolSize, or the share of this token or repository, please retry");
    }
    try {
      if (tail == null) {
        tail = createFile();
      }
      tail.writeBytes(sizeBytes - head.length, source, offset, length);
    } catch (IOException e) {
      logWriteFailure(e);
      throw HttpError.unavailable("the gateway cannot write the request to its disk, please retry");
    }
  }

  private void logWriteFailure(IOException failure) {
    LOGGER.warn("Cannot write a spool file in {}: {}", directory, failure.toString());
  }

  @VisibleForTesting
  SpoolFile createFile() throws IOException {
    return new SpoolFile(directory.resolve("spool-" + UUID.randomUUID()));
  }

  private static void checkSize(long byteCount, long maxBytes) throws HttpError {
    if (byteCount > maxBytes) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "the request exceeds the size limit of " + Sizes.format(maxBytes));
    }
  }
}
