package dev.mover.directory;

import com.google.common.collect.Iterables;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginRebuild;
import dev.mover.protocol.DirectoryCommand.FinishRebuild;
import dev.mover.protocol.DirectoryCommand.RestoreResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.plan.RebuildPlanner;
import dev.mover.protocol.plan.Step;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of {@code directory rebuild}, on the directory's leader.
 *
 * <ol>
 *   <li>Read every namespace's backup, and choose an epoch floor.
 *   <li>Record the floor here and then in every namespace, which fences the erased directory.
 *   <li>Restore the revocations, and the records that {@link RebuildPlanner} derives.
 *   <li>Restore the drains, and begin to serve.
 * </ol>
 *
 * <p>An interruption at any step leaves the directory lost, and the next run repeats every step.
 */
final class DirectoryRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryRebuild.class);
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int NAMESPACE_CONCURRENCY = 16;
  private static final int PROGRESS_INTERVAL = 100_000;

  /**
   * Only a lost namespace knows a resource's latest epochs, and gateways still cache them. Each
   * move of the resource takes one.
   */
  private static final long LOST_EPOCH_MARGIN = 1_000_000;

  private final LocalDirectory directory;
  private final RebuildRequest request;
  private final RebuildReport.Builder report = RebuildReport.newBuilder();
  private final Map<String, NamespaceClient> namespaces = new HashMap<>();
  private final List<RestoreResource> batch = new ArrayList<>();
  private long batchBytes;

  private DirectoryRebuild(LocalDirectory directory, RebuildRequest request) {
    this.directory = directory;
    this.request = request;
  }

  /** Reports a refusal or an interruption in {@code failure}, so that no client retries it. */
  static RebuildReport runRebuild(LocalDirectory directory, RebuildRequest request) {
    try {
      return new DirectoryRebuild(directory, request).executeSteps();
    } catch (IOException e) {
      LOG.warn("The rebuild has stopped: {}", e.getMessage());
      return RebuildReport.newBuilder().setFailure(String.valueOf(e.getMessage())).build();
    }
  }

  private RebuildReport executeSteps() throws IOException {
    BackupSurvey survey = BackupSurvey.readBackups(directory, request.getLostNamespacesList());
    checkAllowed(survey);
    DirectoryConfiguration configuration = survey.getConfiguration();
    configuration.getNamespacesList().stream()
        .filter(LocalDirectory::isInUse)
        .forEach(namespace -> namespaces.put(namespace.getName(), directory.connect(namespace)));
    describeSurvey(survey);
    if (!request.getDryRun()) {
      fenceErasedDirectory(survey);
      for (List<String> ids : Iterables.partition(survey.getRevokedTokenIds(), MAX_BATCH_SIZE)) {
        directory.executeAll(ids.stream().map(BackupReplicator::createRevocation).toList());
      }
    }
    restoreResources(configuration);
    if (!request.getDryRun()) {
      FinishRebuild.Builder finish =
          FinishRebuild.newBuilder().addAllDrains(configuration.getDrainsList());
      directory.executeAll(List.of(createCommand().setFinishRebuild(finish).build()));
    }
    return report.build();
  }

  private void checkAllowed(BackupSurvey survey) throws IOException {
    if (request.getTokenIdsList().stream().anyMatch(survey.getRevokedTokenIds()::contains)) {
      throw new IOException("the token is revoked");
    }
    if (!request.getDryRun() && directory.store().read(DirectoryStateMachine::findLoss).isEmpty()) {
      throw new IOException("the directory has not lost its state, so there is nothing to rebuild");
    }
  }

  private void fenceErasedDirectory(BackupSurvey survey) throws IOException {
    DirectoryConfiguration content = survey.getConfiguration();
    BeginRebuild.Builder begin =
        BeginRebuild.newBuilder()
            .setEpochFloor(report.getEpochFloor())
            .addAllPreviousDirectoryIds(survey.listDirectoryIds())
            .addAllNamespaces(content.getNamespacesList());
    directory.executeAll(List.of(createCommand().setBeginRebuild(begin).build()));
    for (String nodeId : content.getGatewayIdsList()) {
      directory.executeAll(List.of(DirectoryCommands.createGatewayRegistration(nodeId)));
    }
    // Log index 0 lets no delayed copy replace a configuration that follows the rebuild.
    Configuration fence =
        directory.readConfiguration().toBuilder()
            .setLogIndex(0)
            .setContent(content.toByteString())
            .build();
    List<String> revokedTokenIds = List.copyOf(survey.getRevokedTokenIds());
    ParallelTasks.runAll(
        namespaces.values(),
        NAMESPACE_CONCURRENCY,
        namespace -> {
          namespace.storeRevocations(revokedTokenIds);
          namespace.storeConfiguration(fence);
        });
    report.setEpochFloor(fence.getEpochFloor());
  }

  /** A resource that cannot serve goes last, since a later one may have taken its name. */
  private void restoreResources(DirectoryConfiguration configuration) throws IOException {
    List<RestoreResource> deferred = new ArrayList<>();
    CopyScanner scanner = new CopyScanner(namespaces.values());
    for (Optional<RebuildPlanner> next = scanner.readResource();
        next.isPresent();
        next = scanner.readResource()) {
      RebuildPlanner planner = next.get();
      completeRecords(planner);
      if (planner.resolveErasedRoute(configuration.getNamespacesList())) {
        completeRecords(planner);
      }
      RestoreResource restore =
          planner
              .createCommand()
              .map(command -> RebuildPlanner.applyOperatorRequests(command, configuration))
              .orElse(null);
      if (restore == null) {
        continue;
      }
      if (planner.isUnavailable()) {
        report.setUnavailableCount(report.getUnavailableCount() + 1);
      }
      if (planner.isUnavailable() || !Resources.isLive(restore.getResource())) {
        deferred.add(restore);
      } else {
        addToBatch(restore);
      }
    }
    for (RestoreResource restore : deferred) {
      addToBatch(restore);
    }
    flushBatch();
  }

  private void completeRecords(RebuildPlanner planner) throws IOException {
    for (Optional<Step.NamespaceStep> step = planner.planNext(request.getDryRun());
        step.isPresent();
        step = planner.planNext(request.getDryRun())) {
      planner.acceptRecord(step.get().namespace(), executeStep(step.get()));
    }
  }

  private CopyRecord executeStep(Step.NamespaceStep step) throws IOException {
    NamespaceClient namespace = namespaces.get(step.namespace());
    if (step instanceof Step.ReadCopy read) {
      return namespace == null
          ? CopyRecord.newBuilder().setId(read.copy()).build()
          : namespace.readCopy(read.copy());
    }
    return Objects.requireNonNull(namespace).executeCommand(((Step.Execute) step).command());
  }

  private void addToBatch(RestoreResource restore) throws IOException {
    batch.add(restore);
    batchBytes += restore.getSerializedSize();
    if (batch.size() >= MAX_BATCH_SIZE || batchBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() throws IOException {
    List<ResourceRecord> resources = batch.stream().map(RestoreResource::getResource).toList();
    if (!request.getDryRun()) {
      List<DirectoryCommand> commands =
          batch.stream()
              .map(
                  restore ->
                      createCommand()
                          .setRestoreResource(restore.toBuilder().setWritesSubstitute(true))
                          .build())
              .toList();
      resources =
          directory.executeAll(commands).stream().map(DirectoryResult::getResource).toList();
    }
    resources.forEach(this::countResource);
    batch.forEach(restore -> countMoves(restore.getMovesList()));
    batch.clear();
    batchBytes = 0;
  }

  private void countResource(ResourceRecord resource) {
    if (Resources.isLive(resource)) {
      report.setResourceCount(report.getResourceCount() + 1);
      report.setClosedCount(report.getClosedCount() + (resource.getClosed() ? 1 : 0));
      if (report.getResourceCount() % PROGRESS_INTERVAL == 0) {
        LOG.info("The rebuild has read {} resources", report.getResourceCount());
      }
    }
    if (resource.getName().isEmpty()
        || resource.getName().equals(ResourceNames.createSubstitute(resource.getId()))) {
      report.setUnnamedCount(report.getUnnamedCount() + 1);
    }
    for (CopyLocation copy : resource.getCopiesList()) {
      if (copy.getRole() == CopyLocation.Role.DIVERGED) {
        report.setDivergedCopyCount(report.getDivergedCopyCount() + 1);
      } else if (Resources.isLeftover(copy)) {
        report.setLeftoverCopyCount(report.getLeftoverCopyCount() + 1);
      }
    }
  }

  private void countMoves(Collection<MoveRecord> moves) {
    for (MoveRecord move : moves) {
      if (Moves.isUnfinished(move)) {
        report.setUnfinishedMoveCount(report.getUnfinishedMoveCount() + 1);
        report.setHeldMoveCount(report.getHeldMoveCount() + (move.getHold() ? 1 : 0));
      }
    }
  }

  private void describeSurvey(BackupSurvey survey) throws IOException {
    boolean hasLoss =
        survey.getConfiguration().getNamespacesList().stream().anyMatch(Namespaces::isBeingSettled);
    report
        .setEpochFloor(
            survey.computeEpochFloor(directory.readConfiguration().getDirectoryId())
                + (hasLoss ? LOST_EPOCH_MARGIN : 0))
        .setRevocationCount(survey.getRevokedTokenIds().size());
    for (NamespaceRecord namespace : survey.getConfiguration().getNamespacesList()) {
      if (LocalDirectory.isInUse(namespace)) {
        report.addNamespaces(namespace.getName());
        if (namespace.getState() == NamespaceRecord.State.CLOSED) {
          report.addClosedNamespaces(namespace.getName());
        }
      }
    }
    for (DrainRecord drain : survey.getConfiguration().getDrainsList()) {
      if (drain.getState() != DrainRecord.State.CANCELLED) {
        report.addPausedDrains(drain.getNamespace());
      }
    }
  }

  private DirectoryCommand.Builder createCommand() {
    List<String> tokenIds = request.getTokenIdsList();
    return DirectoryCommand.newBuilder().setActor(tokenIds.isEmpty() ? "" : tokenIds.getLast());
  }
}
