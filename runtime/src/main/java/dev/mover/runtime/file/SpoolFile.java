package dev.mover.runtime.file;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;

/**
 * A private file that is unlinked when it is opened. Each call runs on {@link WorkerThreads}, so a
 * slow disk occupies no carrier of a virtual thread.
 */
public class SpoolFile implements Closeable {
  /** The JDK copies each read and write through a direct buffer of its size. */
  private static final int MAX_CALL_BYTES = 64 << 10;

  private final FileChannel channel;

  /** Creates {@code path}, which must not exist. */
  public SpoolFile(Path path) throws IOException {
    channel =
        callOnWorker(
            () ->
                FileChannel.open(
                    path,
                    Set.of(
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE),
                    PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString("rw-------"))));
  }

  /** Writes at {@code position}. After an exception, the content of that range is undefined. */
  public void writeBytes(long position, byte[] source, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      long partPosition = position + writtenBytes;
      ByteBuffer part =
          ByteBuffer.wrap(
              source, offset + writtenBytes, Math.min(MAX_CALL_BYTES, length - writtenBytes));
      writtenBytes += callOnWorker(() -> channel.write(part, partPosition));
    }
  }

  /** Returns an unbuffered stream from {@code startPosition}. Closing it has no effect. */
  public InputStream openStream(long startPosition) {
    return new InputStream() {
      private long position = startPosition;

      @Override
      public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        ByteBuffer part = ByteBuffer.wrap(target, offset, Math.min(MAX_CALL_BYTES, length));
        int byteCount = callOnWorker(() -> channel.read(part, position));
        position += Math.max(0, byteCount);
        return byteCount;
      }
    };
  }

  @Override
  public void close() throws IOException {
    // Closing frees the file's blocks, which waits for the disk.
    callOnWorker(
        () -> {
          channel.close();
          return channel;
        });
  }

  /** Ignores interrupts, because {@code call} uses the caller's buffer until it returns. */
  @CanIgnoreReturnValue
  private static <T> T callOnWorker(Callable<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    try {
      WorkerThreads.startOptionalTask(task);
    } catch (RejectedExecutionException _) {
      task.run();
    }
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw (IOException) cause;
    }
  }
}
