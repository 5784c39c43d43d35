package dev.mover.directory;

import com.google.common.base.Stopwatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.RegisterNamespace;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.HeartbeatResponse;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers heartbeats, and decides whether this directory may answer anything else.
 *
 * <p>An empty directory cannot tell a new cluster from its own erased disks. It therefore serves
 * only after a namespace has registered, and registers the first only while no node reports a
 * previous directory and every configured namespace has reported. Thread-safe.
 */
final class IncarnationService {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationService.class);

  /** Every running node sends a heartbeat within this time. */
  private static final Duration FIRST_REGISTRATION_DELAY = Duration.ofMillis(1500);

  @FunctionalInterface
  interface CommandExecutor {
    void executeCommand(DirectoryCommand.Builder command) throws IOException;
  }

  private final List<String> clusterNamespaces;
  private final LocalDirectory directory;
  private final DirectoryStore store;
  private final ReplicatedLog<DirectoryResults> log;
  private final HeartbeatRegistry heartbeats;
  private final CommandExecutor executor;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Set<String> unsupportedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile boolean hadNamespaces;

  IncarnationService(
      List<String> clusterNamespaces, LocalDirectory directory, CommandExecutor executor) {
    this.clusterNamespaces = clusterNamespaces;
    this.directory = directory;
    this.store = directory.store();
    this.log = directory.log();
    this.heartbeats = directory.heartbeats();
    this.executor = executor;
  }

  /** Throws if the directory's answers would come from lost or unconfirmed state. */
  void checkServing() throws IOException {
    // A new leader knows its history only once it has committed an entry.
    if (log.getStatus().leader() && isServing() && !directory.awaitsReconciliation()) {
      return;
    }
    log.awaitReadIndex();
    Optional<String> loss = describeLoss();
    if (loss.isPresent()) {
      throw new RpcException(RpcException.Status.LOST, loss.get());
    }
    if (!hasNamespaces()) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "the directory is empty, and waits for a namespace to report. If its disks were erased,"
              + " start the storage nodes and run `mover directory rebuild`"
              + findPreviousDirectoryWitness()
                  .map(
                      id ->
                          " (node %s has used another directory; a new cluster needs it to restart with an empty data directory)"
                              .formatted(id))
                  .orElseGet(this::describeSilentNamespaces));
    }
    if (directory.awaitsReconciliation()) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "the directory may have lost entries, and serves once it has read the namespaces");
    }
  }

  /** Returns the message for operators if the directory has lost its state. */
  Optional<String> describeLoss() throws IOException {
    return store
        .read(DirectoryStateMachine::findLoss)
        .map(
            "the directory has lost its state (%s); restore its disks, or run `mover directory rebuild`"
                ::formatted);
  }

  HeartbeatResponse answerHeartbeat(NodeHeartbeat heartbeat) throws IOException {
    checkFeatureLevel(heartbeat);
    heartbeats.recordHeartbeat(heartbeat);
    HeartbeatResponse.Builder response =
        HeartbeatResponse.newBuilder().setFeatureLevel(FeatureLevel.CURRENT);
    if (!log.getStatus().leader()) {
      return response.build();
    }
    StorageReport report = heartbeat.getStorage();
    if (report.getMembersCount() > 0 && report.getVerdict() != IncarnationVerdict.FENCED) {
      response.setVerdict(registerNamespace(report));
    }
    if (isServing()) {
      response.setDirectoryId(store.read(DirectoryStateMachine::getPosition).getDirectoryId());
    }
    if (heartbeat.getRole().equals(NodeRole.GATEWAY.toString())) {
      registerGateway(heartbeat.getNode().getNodeId());
    }
    return response.build();
  }

  private void checkFeatureLevel(NodeHeartbeat heartbeat) throws RpcException {
    if (heartbeat.getFeatureLevel() < FeatureLevel.MINIMUM) {
      String nodeId = heartbeat.getNode().getNodeId();
      String message =
          FeatureLevel.describeUnsupportedPeer("node " + nodeId, heartbeat.getFeatureLevel());
      if (unsupportedNodeIds.add(nodeId)) {
        LOG.error("Refusing heartbeats: {}", message);
      }
      throw new RpcException(RpcException.Status.INVALID, message);
    }
  }

  /** A declaration of loss must also account for the gateways that are cut off. */
  private void registerGateway(String nodeId) throws IOException {
    if (isServing() && !store.read(state -> state.isGatewayRegistered(nodeId))) {
      executor.executeCommand(DirectoryCommands.createGatewayRegistration(nodeId).toBuilder());
    }
  }

  private IncarnationVerdict registerNamespace(StorageReport report) throws IOException {
    RegisterNamespace.Builder builder =
        RegisterNamespace.newBuilder()
            .setRecordsFormerMembers(log.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4);
    if (report.getLeader() && log.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4) {
      builder.setHistoryNumber(report.getBackup().getHistoryNumber());
    }
    RegisterNamespace registration =
        builder
            .setNamespace(report.getNamespace())
            .addAllMembers(report.getMembersList())
            .setMembershipIndex(report.getMembershipIndex())
            .setIncarnationId(report.getIncarnationId())
            .setEstablished(report.getEstablished())
            .setDirectoryId(report.getDirectoryId())
            .build();
    if (report.getReady()) {
      proposeIfNeeded(registration);
    }
    IncarnationVerdict verdict = decideVerdict(registration);
    // A member that has not caught up does not know whether its namespace is established.
    return report.getReady() || verdict == IncarnationVerdict.FENCED || report.getEstablished()
        ? verdict
        : IncarnationVerdict.UNDECIDED;
  }

  private void proposeIfNeeded(RegisterNamespace registration) throws IOException {
    if (!store.read(state -> state.needsRegistration(registration))) {
      return;
    }
    boolean isAllowed =
        switch (decideVerdict(registration)) {
          case CONFIRMED -> true;
          case REFUSED -> !hasReadyMember(registration.getNamespace());
          case UNDECIDED ->
              registration.getEstablished()
                  ? !isRegisteredByReconciliation(registration)
                  : mayRegisterNewNamespace();
          case FENCED, UNRECOGNIZED -> false;
        };
    if (isAllowed) {
      executor.executeCommand(DirectoryCommand.newBuilder().setRegisterNamespace(registration));
    }
  }

  /** A recovery may have lost the registration, which is then no sign of an erased directory. */
  private boolean isRegisteredByReconciliation(RegisterNamespace registration) throws IOException {
    return directory.awaitsReconciliation()
        && List.of("", store.read(DirectoryStateMachine::getPosition).getDirectoryId())
            .contains(registration.getDirectoryId());
  }

  private IncarnationVerdict decideVerdict(RegisterNamespace registration) throws IOException {
    return store.read(state -> state.decideVerdict(registration));
  }

  /** A second group that is misconfigured with a name in use does not make the first LOST. */
  private boolean hasReadyMember(String namespace) throws IOException {
    return store.read(state -> state.findNamespace(namespace)).map(heartbeats::getStatus).stream()
        .flatMap(status -> status.getReportsList().stream())
        .anyMatch(report -> report.getReady() && report.getEstablished());
  }

  private boolean mayRegisterNewNamespace() throws IOException {
    return hasNamespaces()
        || (sinceStart.elapsed().compareTo(FIRST_REGISTRATION_DELAY) >= 0
            && listSilentNamespaces().isEmpty()
            && findPreviousDirectoryWitness().isEmpty());
  }

  /** Only a member that has caught up knows whether its namespace has used another directory. */
  private List<String> listSilentNamespaces() {
    Set<String> readyNamespaces =
        heartbeats.listAllNodes().stream()
            .map(NodeHeartbeat::getStorage)
            .filter(StorageReport::getReady)
            .map(StorageReport::getNamespace)
            .collect(Collectors.toSet());
    return clusterNamespaces.stream().filter(name -> !readyNamespaces.contains(name)).toList();
  }

  private String describeSilentNamespaces() {
    List<String> names = listSilentNamespaces();
    return names.isEmpty()
        ? ""
        : " (a new cluster needs a ready member of each of %s)".formatted(names);
  }

  /** Meaningful only while this directory has never served. */
  private Optional<String> findPreviousDirectoryWitness() {
    return heartbeats.listAllNodes().stream()
        .filter(heartbeat -> heartbeat.getStorage().getVerdict() != IncarnationVerdict.FENCED)
        .filter(
            heartbeat ->
                heartbeat.getStorage().getEstablished() || !heartbeat.getDirectoryId().isEmpty())
        .map(heartbeat -> heartbeat.getNode().getNodeId())
        .findFirst()
        .or(heartbeats::findDirectoryUser);
  }

  private boolean isServing() throws IOException {
    return hasNamespaces() && store.read(DirectoryStateMachine::findLoss).isEmpty();
  }

  private boolean hasNamespaces() throws IOException {
    if (!hadNamespaces && store.read(DirectoryStateMachine::hasNamespaces)) {
      hadNamespaces = true;
    }
    return hadNamespaces;
  }
}
