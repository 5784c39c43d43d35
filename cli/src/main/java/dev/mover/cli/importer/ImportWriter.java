package dev.mover.cli.importer;

import dev.mover.git.proto.ImportHeader;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.protocol.plan.ImportPlanner.Update;
import dev.mover.runtime.RandomIds;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a baseline in step with the writes to its destination. A write is recorded as pending
 * before it is sent. After an interruption, the destination either reports its result, or an empty
 * write takes its position in the sequence, so that it can never apply.
 */
final class ImportWriter implements Closeable {
  /** Sends one push to {@code target}. */
  @FunctionalInterface
  interface Transfer {
    void sendTo(PushTarget target) throws IOException;
  }

  private final RemoteRepository remote;
  private final String resourceId;
  private final BaselineFile file;
  private @Nullable Baseline baseline;
  private String lastWriteId = "";

  /** Takes ownership of {@code file}. */
  ImportWriter(RemoteRepository remote, String resourceId, BaselineFile file) {
    this.remote = remote;
    this.resourceId = resourceId;
    this.file = file;
  }

  /** Compares the stored baseline with the destination's record, and modifies neither. */
  void loadBaseline() throws IOException {
    ImportRecord destination = remote.readImportRecord();
    Baseline stored = file.getBaseline();
    baseline = stored == null ? null : stored.resolveWrite(destination).orElse(null);
    lastWriteId = destination.getWriteId();
  }

  /** Like {@link #loadBaseline}, and ensures that no earlier write can still apply. */
  void recoverBaseline() throws IOException {
    loadBaseline();
    if (baseline == null || !baseline.hasPendingWrite()) {
      return;
    }
    IOException failure = new IOException("the write of an interrupted import was not cancelled");
    try {
      createTarget(baseline.deriveCancellationId(), ImportHeader.getDefaultInstance())
          .sendPush(PacketLines::writeFlush)
          .close();
    } catch (IOException e) {
      failure = e; // The pending write may have applied meanwhile, which also resolves it.
    }
    loadBaseline();
    if (baseline != null && baseline.hasPendingWrite()) {
      throw failure;
    }
  }

  /** Returns null unless the destination's latest import was this source's, by this importer. */
  @Nullable Baseline getBaseline() {
    return baseline;
  }

  Baseline createBaseline(Map<String, String> commonValues) {
    return Baseline.create(commonValues, lastWriteId);
  }

  void saveBaseline(Baseline newBaseline) throws IOException {
    file.saveBaseline(newBaseline);
    baseline = newBaseline;
    lastWriteId = newBaseline.lastWriteId();
  }

  void writeUpdates(Baseline base, List<Update> updates, ImportHeader header, Transfer transfer)
      throws IOException {
    Baseline pending = base.beginWrite(RandomIds.generateId(), updates);
    saveBaseline(pending);
    transfer.sendTo(createTarget(pending.pendingWriteId(), header));
    saveBaseline(pending.confirmWrite());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private PushTarget createTarget(String writeId, ImportHeader header) {
    ImportCondition condition =
        ImportCondition.newBuilder().setExpectedWriteId(lastWriteId).setWriteId(writeId).build();
    return remote.createImportTarget(new ImportRequest(resourceId, condition, header));
  }
}
