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
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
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
  private SourceIdentity identity;

  /** Takes ownership of {@code file}. */
  ImportWriter(RemoteRepository remote, String resourceId, BaselineFile file) {
    this.remote = remote;
    this.resourceId = resourceId;
    this.file = file;
    identity = file.getIdentity();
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

  /** Returns whether the state directory has a baseline, even one that the destination refutes. */
  boolean hasStoredBaseline() {
    return file.getBaseline() != null;
  }

  SourceIdentity getStoredIdentity() {
    return file.getIdentity();
  }

  String getLastWriteId() {
    return lastWriteId;
  }

  /** Returns whether the baseline has refs, and belongs to a source with an id. */
  boolean requiresSourceId() {
    return hasImportedRefs() && !identity.id().isEmpty();
  }

  /**
   * Makes {@code source} the origin of the baselines that are saved from now on. If the current one
   * has another origin, this discards it if {@code adopt} is set, and throws otherwise.
   */
  void bindSource(SourceRepository source, boolean adopt) throws IOException {
    Optional<String> mismatch =
        baseline != null && hasImportedRefs()
            ? identity.findMismatch(source, baseline, remote)
            : Optional.empty();
    if (mismatch.isPresent()) {
      if (!adopt) {
        throw new IOException(
            "the source is partly deleted, or is not the repository that was imported from its path: %s. The repository in mover already exists with different refs or another origin, and was not changed; choose another name or, if the source continues its history, pass --adopt"
                .formatted(mismatch.get()));
      }
      source.requireNotBeingDeleted();
      baseline = null;
    }
    identity = source.identity();
  }

  Baseline createBaseline(Map<String, String> commonValues) {
    return Baseline.create(commonValues, lastWriteId);
  }

  void saveBaseline(Baseline newBaseline) throws IOException {
    file.saveBaseline(newBaseline, identity);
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

  private boolean hasImportedRefs() {
    return baseline != null
        && baseline.common().keySet().stream().anyMatch(name -> !name.equals(Constants.HEAD));
  }

  private PushTarget createTarget(String writeId, ImportHeader header) {
    ImportCondition condition =
        ImportCondition.newBuilder().setExpectedWriteId(lastWriteId).setWriteId(writeId).build();
    return remote.createImportTarget(new ImportRequest(resourceId, condition, header));
  }
}
