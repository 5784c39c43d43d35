package dev.mover.git.store;

import dev.mover.git.refs.RefUpdate;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ref updates of a push as they arrive: in a list, or in a file once they are large. */
final class RefUpdateSpool implements Closeable {
  /** Receives the updates in order. */
  @FunctionalInterface
  interface Visitor {
    void visitUpdate(int index, RefUpdate update) throws IOException;
  }

  private final TemporaryStorage temporaryStorage;
  private final List<RefUpdate> updates = new ArrayList<>();
  private @Nullable Path file;
  private @Nullable FileChannel channel;
  private @Nullable OutputStream output;
  private int updateCount;
  private long encodedBytes;

  RefUpdateSpool(TemporaryStorage temporaryStorage) {
    this.temporaryStorage = temporaryStorage;
  }

  void addUpdate(RefUpdate update) throws IOException {
    updates.add(update);
    updateCount++;
    encodedBytes += update.getEncodedBytes();
    if (output == null && getSize().isLarge()) {
      file = temporaryStorage.allocateTemporaryPath();
      channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      output = new BufferedOutputStream(Channels.newOutputStream(channel));
    }
    if (output != null) {
      for (RefUpdate pending : updates) {
        temporaryStorage.chargeSpace(pending.getEncodedBytes());
        pending.writeTo(output);
      }
      updates.clear();
    }
  }

  RefUpdateSize getSize() {
    return new RefUpdateSize(updateCount, encodedBytes);
  }

  /** Returns the updates, or none if they are in a file. */
  List<RefUpdate> getListedUpdates() {
    return updates;
  }

  /** Returns the file, which is complete after {@link #close}, or null. */
  @Nullable Path getFile() {
    return file;
  }

  /** Requires {@link #close}. */
  void visitUpdates(Visitor visitor) throws IOException {
    if (file == null) {
      for (int index = 0; index < updates.size(); index++) {
        visitor.visitUpdate(index, updates.get(index));
      }
      return;
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
      int index = 0;
      for (RefUpdate update; (update = RefUpdate.readFrom(input)) != null; ) {
        visitor.visitUpdate(index++, update);
        meter.awaitSliceIfDue();
      }
    }
  }

  /**
   * Only a descriptor that stays open from the write to the fsync reports every failed writeback.
   */
  @Override
  public void close() throws IOException {
    try (OutputStream stream = output) {
      if (stream != null) {
        stream.flush();
        DurableFiles.syncFile(Objects.requireNonNull(channel), Objects.requireNonNull(file));
      }
    }
  }
}
