package dev.mover.directory;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginRebuild;
import dev.mover.protocol.DirectoryCommand.FinishRebuild;
import dev.mover.protocol.DirectoryCommand.ReconcileResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.Reconciliation;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.ReconciliationPlanner;
import dev.mover.protocol.plan.Step;
import dev.mover.rpc.service.NamespaceClient;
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
 * One pass of the directory's leader over the namespaces: a run of {@code directory rebuild}, or
 * what follows a recovery that may have lost entries.
 *
 * <ol>
 *   <li>Read every namespace's backup, and choose an epoch floor.
 *   <li>Record the floor here and then in every namespace, which fences the lost epochs.
 *   <li>Merge the revocations, the SSH keys, and the records that {@link ReconciliationPlanner}
 *       derives.
 *   <li>Begin to serve. A rebuild first recreates the drains.
 * </ol>
 *
 * <p>After an interruption the directory does not serve, and the next pass repeats every step.
 */
final class DirectoryReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryReconciler.class);

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int NAMESPACE_CONCURRENCY = 16;
  private static final int PROGRESS_INTERVAL = 100_000;

  private final LocalDirectory directory;
  private final RebuildRequest request;
  private final BackupSurvey survey;
  private final DirectoryConfiguration configuration;
  private final ReconciliationPlanner.Pass pass;
  private final RebuildReport.Builder report = RebuildReport.newBuilder();
  private final Map<String, NamespaceClient> namespaces = new HashMap<>();
  private final List<ReconcileResource> batch = new ArrayList<>();

  /** A resource that cannot serve goes last, since a later one may have taken its name. */
  private final List<ReconcileResource> deferred = new ArrayList<>();

  private long batchBytes;

  private DirectoryReconciler(LocalDirectory directory, RebuildRequest request, BackupSurvey survey)
      throws IOException {
    this.directory = directory;
    this.request = request;
    this.survey = survey;
    configuration = survey.getConfiguration();
    pass = survey.createPass();
    configuration.getNamespacesList().stream()
        .filter(Namespaces::isInUse)
        .filter(namespace -> !pass.unreadNamespaces().contains(namespace.getName()))
        .forEach(namespace -> namespaces.put(namespace.getName(), directory.connect(namespace)));
  }

  /** Reports a refusal or an interruption in {@code failure}, so that no client retries it. */
  static RebuildReport runRebuild(LocalDirectory directory, RebuildRequest request) {
    try {
      BackupSurvey survey = new BackupSurvey(directory, /* isRecovery= */ false);
      for (String name : request.getLostNamespacesList()) {
        survey.declareLost(name);
      }
      survey.checkComplete();
      return new DirectoryReconciler(directory, request, survey).rebuildRecords();
    } catch (IOException e) {
      LOG.warn("The rebuild has stopped: {}", e.getMessage());
      return RebuildReport.newBuilder().setFailure(String.valueOf(e.getMessage())).build();
    }
  }

  /**
   * Makes a pass after a recovery, and another whenever a namespace that it lacked has returned.
   */
  static void continueRecovery(LocalDirectory directory) throws IOException {
    if (!directory.maintainsBackup()
        || directory.log().getStatus().featureLevel() < FeatureLevel.RELEASE_0_4) {
      return;
    }
    Reconciliation.Builder record =
        Reconciliation.newBuilder().setHistoryId(directory.log().getHistory().getId());
    if (directory.store().read(DirectoryStateMachine::findReconciliation).isEmpty()) {
      // A copy that an earlier version has left unlisted may be older than the listed one by now.
      directory.execute(
          DirectoryCommand.newBuilder().setRecordReconciliation(record.setIsComplete(true)));
      return;
    }
    boolean isServing = !directory.awaitsReconciliation();
    List<String> unreadNames = directory.store().read(DirectoryStateMachine::listUnreadNamespaces);
    if (isServing
        && (unreadNames.isEmpty()
            || directory.listNamespaces().stream()
                .filter(NamespaceStatus::getAvailable)
                .noneMatch(namespace -> unreadNames.contains(namespace.getRecord().getName())))) {
      return;
    }
    BackupSurvey survey = new BackupSurvey(directory, /* isRecovery= */ true);
    String ownerId = survey.findLatestConfiguration().getDirectoryId();
    if (!ownerId.isEmpty() && !ownerId.equals(directory.readConfiguration().getDirectoryId())) {
      throw new IOException("the namespaces belong to directory " + ownerId);
    }
    if (!isServing || !survey.listUnusableNamespaces().containsAll(unreadNames)) {
      new DirectoryReconciler(directory, RebuildRequest.getDefaultInstance(), survey)
          .reconcileRecords(record);
    }
  }

  private void reconcileRecords(Reconciliation.Builder record) throws IOException {
    LOG.warn("The directory may have lost entries, and serves once it has read the namespaces");
    record
        .setEpochFloor(pass.epochFloor())
        .addAllNamespaces(configuration.getNamespacesList())
        .setPlacementPolicy(configuration.getPlacementPolicy())
        .addAllUnreadNamespaces(pass.unreadNamespaces());
    runPass(
        createCommand().setRecordReconciliation(record),
        createCommand().setRecordReconciliation(record.setIsComplete(true)));
    LOG.warn("The directory serves, and has corrected {} resources", report.getResourceCount());
    if (!pass.unreadNamespaces().isEmpty()) {
      LOG.warn("{}", Namespaces.describeUnread(record.getUnreadNamespacesList()));
    }
  }

  private RebuildReport rebuildRecords() throws IOException {
    if (request.getTokenIdsList().stream().anyMatch(survey.getRevokedTokenIds()::contains)) {
      throw new IOException("the token is revoked");
    }
    describeSurvey();
    if (request.getDryRun()) {
      reconcileResources();
      return report.build();
    }
    if (directory.store().read(DirectoryStateMachine::findLoss).isEmpty()) {
      throw new IOException("the directory has not lost its state, so there is nothing to rebuild");
    }
    BeginRebuild.Builder begin =
        BeginRebuild.newBuilder()
            .setEpochFloor(pass.epochFloor())
            .setPlacementPolicy(configuration.getPlacementPolicy())
            .addAllPreviousDirectoryIds(survey.listDirectoryIds())
            .addAllNamespaces(configuration.getNamespacesList());
    FinishRebuild.Builder finish =
        FinishRebuild.newBuilder().addAllDrains(configuration.getDrainsList());
    runPass(createCommand().setBeginRebuild(begin), createCommand().setFinishRebuild(finish));
    return report.build();
  }

  private void runPass(DirectoryCommand.Builder begin, DirectoryCommand.Builder finish)
      throws IOException {
    directory.execute(begin);
    directory.executeAll(
        Lists.transform(
            configuration.getGatewayIdsList(), DirectoryCommands::createGatewayRegistration));
    // Log index 0 lets no delayed copy replace a configuration that follows the rebuild.
    Configuration fence =
        directory.readConfiguration().toBuilder()
            .setLogIndex(0)
            .setContent(configuration.toByteString())
            .build();
    List<String> revokedTokenIds = List.copyOf(survey.getRevokedTokenIds());
    ParallelTasks.runAll(
        namespaces.values(),
        NAMESPACE_CONCURRENCY,
        namespace -> {
          namespace.storeRevocations(revokedTokenIds);
          namespace.storeConfiguration(fence);
        });
    directory.executeAll(Lists.transform(revokedTokenIds, BackupReplicator::createRevocation));
    BackupReplicator.mergeSshKeys(directory, survey.listSshKeys());
    reconcileResources();
    directory.execute(finish);
  }

  /** Visits each resource that the directory or a namespace has, in the order of their ids. */
  private void reconcileResources() throws IOException {
    CopyScanner scanner = new CopyScanner(namespaces.values());
    DirectoryQuery.Builder query =
        DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.ALL);
    for (boolean hasMore = pass.isRecovery(); hasMore; hasMore = !query.getCursor().isEmpty()) {
      DirectoryPage page = directory.store().read(state -> state.query(query.build()));
      query.setCursor(page.getNextCursor());
      for (ResourceRecord listed : page.getResourcesList()) {
        while (scanner.peekResourceId().orElse(listed.getId()).compareTo(listed.getId()) < 0) {
          reconcileResource(scanner, ResourceRecord.getDefaultInstance());
        }
        reconcileResource(scanner, listed);
      }
    }
    while (scanner.peekResourceId().isPresent()) {
      reconcileResource(scanner, ResourceRecord.getDefaultInstance());
    }
    for (ReconcileResource command : deferred) {
      addToBatch(command);
    }
    flushBatch();
  }

  private void reconcileResource(CopyScanner scanner, ResourceRecord listed) throws IOException {
    String id = listed.getId().isEmpty() ? scanner.peekResourceId().orElseThrow() : listed.getId();
    ReconciliationPlanner planner = new ReconciliationPlanner(id, listed, pass);
    scanner.readCopies(id, planner);
    completeRecords(planner);
    if (!pass.isRecovery() && planner.resolveErasedRoute(configuration.getNamespacesList())) {
      completeRecords(planner);
    }
    ReconcileResource command = planner.createCommand().orElse(null);
    if (command == null) {
      return;
    }
    if (planner.isUnavailable()) {
      report.setUnavailableCount(report.getUnavailableCount() + 1);
    }
    if (planner.isUnavailable() || !Resources.isLive(command.getResource())) {
      deferred.add(command);
    } else {
      addToBatch(command);
    }
  }

  private void completeRecords(ReconciliationPlanner planner) throws IOException {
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

  private void addToBatch(ReconcileResource command) throws IOException {
    batch.add(command);
    batchBytes += command.getSerializedSize();
    if (batch.size() >= LocalDirectory.MAX_BATCH_SIZE || batchBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() throws IOException {
    List<ResourceRecord> resources = batch.stream().map(ReconcileResource::getResource).toList();
    if (!request.getDryRun()) {
      List<DirectoryCommand> commands =
          batch.stream()
              .map(
                  command ->
                      createCommand()
                          .setReconcileResource(command.toBuilder().setWritesSubstitute(true))
                          .build())
              .toList();
      resources =
          directory.executeAll(commands).stream().map(DirectoryResult::getResource).toList();
    }
    for (ResourceRecord resource : resources) {
      countResource(resource);
      if (pass.isRecovery()) {
        recordNewName(resource);
      }
    }
    batch.forEach(command -> countMoves(command.getMovesList()));
    batch.clear();
    batchBytes = 0;
  }

  /** A gateway that is cut off would otherwise serve the name's next owner from this copy. */
  private void recordNewName(ResourceRecord resource) throws IOException {
    Route route = resource.getRoute();
    LOG.warn("{} is now listed in namespace {}", resource.getName(), route.getNamespace());
    NamespaceClient namespace = namespaces.get(route.getNamespace());
    if (namespace != null && resource.getPendingName().equals(resource.getName())) {
      NamespaceCommand.Builder command =
          NamespaceCommand.newBuilder()
              .setCopy(Copies.createId(resource.getId(), route.getEpoch()));
      command
          .getSetNameBuilder()
          .setName(resource.getName())
          .setNameVersion(resource.getNameVersion());
      namespace.executeCommand(command.build());
    }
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

  private void describeSurvey() {
    report.setEpochFloor(pass.epochFloor()).setRevocationCount(survey.getRevokedTokenIds().size());
    for (NamespaceRecord namespace : configuration.getNamespacesList()) {
      if (Namespaces.isInUse(namespace)) {
        report.addNamespaces(namespace.getName());
        if (namespace.getState() == NamespaceRecord.State.CLOSED) {
          report.addClosedNamespaces(namespace.getName());
        }
      }
    }
    for (DrainRecord drain : configuration.getDrainsList()) {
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
