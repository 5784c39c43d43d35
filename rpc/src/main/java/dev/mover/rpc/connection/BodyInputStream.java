package dev.mover.rpc.connection;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;
import java.util.concurrent.locks.Lock;

/** Presents consecutive DATA frames as a stream. A truncated body throws; it never reads as EOF. */
public final class BodyInputStream extends InputStream {
  public interface FrameSupplier {
    /** Blocks until the reader has unread DATA payload; returns false at the end of the body. */
    boolean awaitData() throws IOException;
  }

  private final FrameReader reader;
  private final FrameSupplier frames;
  private final Lock readerLock;

  public BodyInputStream(FrameReader reader, FrameSupplier frames, Lock readerLock) {
    this.reader = reader;
    this.frames = frames;
    this.readerLock = readerLock;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    if (length == 0) {
      return 0;
    }
    readerLock.lock();
    try {
      return frames.awaitData() ? reader.readPayload(target, offset, length) : -1;
    } finally {
      readerLock.unlock();
    }
  }

  @Override
  public long transferTo(OutputStream target) throws IOException {
    readerLock.lock();
    try {
      long totalBytes = 0;
      while (frames.awaitData()) {
        totalBytes += reader.transferPayload(target);
      }
      return totalBytes;
    } finally {
      readerLock.unlock();
    }
  }
}
