package dev.mover.cli.importer;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.RefSet;
import dev.mover.protocol.namespace.ClientChangedRefs;
import dev.mover.protocol.plan.ImportPlanner;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.protocol.plan.ImportPlanner.Update;
import dev.mover.runtime.RandomIds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
  /** Sends any stages to {@code stageTarget}, and then one push to {@code finalTarget}. */
  @FunctionalInterface
  interface Transfer {
    void sendTo(PushTarget stageTarget, PushTarget finalTarget) throws IOException;
  }

  /** The resolved refs of one write travel in an HTTP header. */
  private static final int MAX_RESOLVED_NAME_COUNT = 400;

  private final RemoteRepository remote;
  private final String resourceId;
  private final BaselineFile file;
  private @Nullable Baseline baseline;
  private String lastWriteId = "";
  private SourceIdentity identity;
  private ClientChangedRefs clientChangedRefs = new ClientChangedRefs(RefSet.getDefaultInstance());

  /** The writes are exempt from the policy, which {@link #restoreMetadata} has set. */
  private boolean isRestore;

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
    clientChangedRefs = new ClientChangedRefs(destination.getClientChangedRefs());
  }

  /** Like {@link #loadBaseline}, and ensures that no earlier write can still apply. */
  void recoverBaseline() throws IOException {
    loadBaseline();
    if (baseline == null || !baseline.hasPendingWrite()) {
      return;
    }
    IOException failure = new IOException("the write of an interrupted import was not cancelled");
    try {
      sendEmptyWrite(baseline.deriveCancellationId(), RefSet.getDefaultInstance());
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

  /** Returns whether the bound source is an export of the destination itself. */
  boolean isSourceOwnExport() {
    return identity.id().equals(resourceId);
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
            ? identity.findMismatch(
                source, baseline, file.getStoredTimeMillis(), remote, resourceId)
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

  /** Adds the changes that clients have made since {@link #loadBaseline}. */
  void reloadClientChanges() throws IOException {
    clientChangedRefs = new ClientChangedRefs(remote.readImportRecord().getClientChangedRefs());
  }

  /** Returns whether a client had changed the ref {@code name} at the last load. */
  boolean isChangedByClient(String name) {
    return clientChangedRefs.containsHash(ImportRequest.hashRefName(name));
  }

  /**
   * Permits later imports of the refs that a client has changed, if the source has followed with
   * the same value, or {@code adopt} accepts an equal one. Names in the overflow need equal maps.
   *
   * @return whether that has replaced the baseline
   */
  boolean resolveClientChanges(
      Map<String, String> source, Map<String, String> destination, boolean adopt)
      throws IOException {
    if (clientChangedRefs.isEmpty() || (baseline == null && !adopt)) {
      return false;
    }
    Baseline base = baseline != null ? baseline : createBaseline(destination);
    boolean resolvesAll = clientChangedRefs.hasOverflowed() && source.equals(destination);

    List<Update> baselineUpdates = new ArrayList<>();
    for (String name : Sets.union(source.keySet(), base.common().keySet())) {
      String value = source.getOrDefault(name, ImportPlanner.ABSENT);
      String commonValue = base.common().getOrDefault(name, ImportPlanner.ABSENT);
      if (value.equals(destination.getOrDefault(name, ImportPlanner.ABSENT))
          && (adopt || !value.equals(commonValue))
          && (resolvesAll
              ? isChangedByClient(name)
              : clientChangedRefs.listsHash(ImportRequest.hashRefName(name)))) {

        baselineUpdates.add(new Update(name, commonValue, value));
      }
    }
    if (baselineUpdates.isEmpty()) {
      return false;
    }
    for (List<Update> part :
        Lists.partition(
            baselineUpdates, resolvesAll ? Integer.MAX_VALUE : MAX_RESOLVED_NAME_COUNT)) {
      RefSet resolved =
          resolvesAll
              ? ClientChangedRefs.ALL_NAMES
              : RefSet.newBuilder()
                  .addAllNameHashes(
                      Lists.transform(part, update -> ImportRequest.hashRefName(update.name())))
                  .build();
      Baseline pending = base.beginWrite(RandomIds.generateId(), part);
      saveBaseline(pending);
      sendEmptyWrite(pending.pendingWriteId(), resolved);
      base = pending.confirmWrite();
      saveBaseline(base);
    }
    reloadClientChanges();
    return true;
  }

  DestinationHistory openHistory() {
    return remote.openHistory(resourceId);
  }

  LfsClient openLfsServer() {
    return remote.openLfsServer(resourceId);
  }

  /** Precedes a write from {@code directory}, which may be an export or a replica. */
  void restoreMetadata(Path directory, boolean isDestinationEmpty) throws IOException {
    MetadataRestore restore = remote.createMetadataRestore(resourceId);
    isRestore = false;
    if (isSourceOwnExport()) {
      return;
    }
    if (isDestinationEmpty && !hasImportedRefs()) {
      isRestore = restore.restoreAll(directory);
    } else {
      restore.restoreHiddenPatterns(directory);
    }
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
    RefSet noRefs = RefSet.getDefaultInstance();
    String stageId = pending.deriveStageId();
    transfer.sendTo(
        request -> {
          // Whether or not a stage is refused, the destination then has stageId.
          if (!lastWriteId.equals(stageId)) {
            sendEmptyWrite(stageId, noRefs);
            lastWriteId = stageId;
          }
          return createTarget(stageId, ImportHeader.getDefaultInstance(), noRefs).sendPush(request);
        },
        request -> createTarget(pending.pendingWriteId(), header, noRefs).sendPush(request));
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

  private void sendEmptyWrite(String writeId, RefSet resolvedRefs) throws IOException {
    createTarget(writeId, ImportHeader.getDefaultInstance(), resolvedRefs)
        .sendPush(PacketLines::writeFlush)
        .close();
  }

  private PushTarget createTarget(String writeId, ImportHeader header, RefSet resolvedRefs) {
    ImportCondition condition =
        ImportCondition.newBuilder()
            .setExpectedWriteId(lastWriteId)
            .setWriteId(writeId)
            .setResolvedRefs(resolvedRefs)
            .build();
    return remote.createImportTarget(new ImportRequest(resourceId, condition, header), isRestore);
  }
}
