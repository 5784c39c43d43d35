package dev.mover.directory;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.protocol.namespace.SshKeySet;
import dev.mover.protocol.plan.ReconciliationPlanner;
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The union of the namespaces' backups of the directory. Heartbeats lead to the first namespaces,
 * and their backups list the rest, so one that is entirely down is noticed.
 */
final class BackupSurvey {
  private static final int NAMESPACE_CONCURRENCY = 16;

  private final LocalDirectory directory;
  private final boolean isRecovery;
  private final Map<String, NamespaceRecord> namespaces = new TreeMap<>();
  private final Map<String, ReadBackupResponse> responses = new ConcurrentHashMap<>();
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();
  private final Set<String> revokedTokenIds = new ConcurrentSkipListSet<>();
  private final SshKeySet sshKeys = new SshKeySet();
  private DirectoryConfiguration latest = DirectoryConfiguration.getDefaultInstance();

  /**
   * With {@code isRecovery}, the directory's own records of namespaces replace the backups', unless
   * it has lost a fence.
   */
  BackupSurvey(LocalDirectory directory, boolean isRecovery) throws IOException {
    this.directory = directory;
    this.isRecovery = isRecovery;
    List<NamespaceRecord> unread = listUnreadNamespaces();
    while (!unread.isEmpty()) {
      ParallelTasks.runAll(unread, NAMESPACE_CONCURRENCY, this::readBackup);
      unread = listUnreadNamespaces();
    }
  }

  /** Returns the namespaces in use that do not answer, or cannot apply Supersede. */
  Set<String> listUnusableNamespaces() {
    Set<String> names = new TreeSet<>(Sets.filter(namespaces.keySet(), this::isInUse));
    names.removeIf(
        name ->
            responses.containsKey(name)
                && responses.get(name).getFeatureLevel() >= FeatureLevel.RELEASE_0_4);
    return names;
  }

  Configuration findLatestConfiguration() {
    return listConfigurations().stream()
        .max(BackupState.CONFIGURATION_ORDER)
        .orElse(Configuration.getDefaultInstance());
  }

  /** Returns the latest configuration, with the current members and the declared losses. */
  DirectoryConfiguration getConfiguration() {
    return latest.toBuilder()
        .clearNamespaces()
        .addAllNamespaces(namespaces.values())
        .clearDrains()
        .addAllDrains(
            latest.getDrainsList().stream().filter(drain -> isInUse(drain.getNamespace())).toList())
        .build();
  }

  Set<String> getRevokedTokenIds() {
    return revokedTokenIds;
  }

  List<SshKey> listSshKeys() {
    return sshKeys.listAfter("", Integer.MAX_VALUE);
  }

  List<String> listDirectoryIds() {
    return listConfigurations().stream().map(Configuration::getDirectoryId).distinct().toList();
  }

  /** An epoch may exist only in a namespace that is left out, so the floor then has a margin. */
  ReconciliationPlanner.Pass createPass() throws IOException {
    Set<String> unreadNames = isRecovery ? listUnusableNamespaces() : Set.of();
    boolean isIncomplete =
        !unreadNames.isEmpty() || namespaces.values().stream().anyMatch(Namespaces::isBeingSettled);
    long ownFloor = directory.readConfiguration().getEpochFloor();
    long epochFloor = BackupState.computeEpochFloor(responses.values(), ownFloor, isIncomplete);
    return new ReconciliationPlanner.Pass(epochFloor, isRecovery, unreadNames, latest);
  }

  private void readBackup(NamespaceRecord namespace) {
    try {
      Failpoints.reach("directory.readBackup");
      NamespaceClient client = directory.connect(namespace);
      if (isRecovery) {
        // One that answers but cannot commit the epoch floor would fail every pass.
        client.executeCommand(
            NamespaceCommand.newBuilder()
                .setStoreBackup(DirectoryBackup.getDefaultInstance())
                .build());
      }
      client.readSshKeys().forEach(sshKeys::mergeKey);
      ReadBackupResponse.Builder response = client.readBackup().toBuilder();
      revokedTokenIds.addAll(response.getBackup().getRevokedTokenIdsList());
      response.getBackupBuilder().clearRevokedTokenIds();
      responses.put(namespace.getName(), response.build());
    } catch (IOException e) {
      failures.put(namespace.getName(), String.valueOf(e.getMessage()));
    }
  }

  /** Merges the latest configuration, the records of an interrupted run, and the heartbeats. */
  private List<NamespaceRecord> listUnreadNamespaces() throws IOException {
    latest = DirectoryConfiguration.parseFrom(findLatestConfiguration().getContent());
    DirectoryConfiguration local =
        directory
            .store()
            .read(
                state ->
                    isRecovery || state.isRebuilding()
                        ? state.describeConfiguration()
                        : DirectoryConfiguration.getDefaultInstance());
    namespaces.clear();
    latest.getNamespacesList().forEach(namespace -> namespaces.put(namespace.getName(), namespace));
    for (NamespaceRecord own : local.getNamespacesList()) {
      NamespaceRecord backup = namespaces.get(own.getName());
      if (backup == null || !Namespaces.hasLostFence(own, backup)) {
        namespaces.put(own.getName(), own);
      }
    }
    directory.heartbeats().listNodes(NodeRole.STORAGE).stream()
        .map(NodeHeartbeat::getStorage)
        .filter(report -> report.getReady() && report.getEstablished())
        .filter(report -> report.getVerdict() != IncarnationVerdict.FENCED)
        .forEach(this::mergeReport);
    return namespaces.values().stream()
        .filter(Namespaces::isInUse)
        .filter(namespace -> !responses.containsKey(namespace.getName()))
        .filter(namespace -> !failures.containsKey(namespace.getName()))
        .toList();
  }

  /** A namespace may have registered, or changed its members, after the latest backup. */
  private void mergeReport(StorageReport report) {
    NamespaceRecord known =
        namespaces.getOrDefault(report.getNamespace(), NamespaceRecord.getDefaultInstance());
    boolean isSameIncarnation =
        known.getIncarnationId().isEmpty()
            || known.getIncarnationId().equals(report.getIncarnationId());
    boolean isNew =
        known.getName().isEmpty()
            || (!Namespaces.isInUse(known)
                && !isSameIncarnation
                && !known.getFencedIncarnationIdsList().contains(report.getIncarnationId()));
    NamespaceRecord.Builder merged = known.toBuilder();
    if (isNew) {
      merged
          .setName(report.getNamespace())
          .setState(NamespaceRecord.State.OPEN)
          .setIncarnationId(report.getIncarnationId())
          .clearCondition();
    }
    if (isNew || (isSameIncarnation && report.getMembershipIndex() > known.getMembershipIndex())) {
      if (!isNew && directory.log().getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4) {
        Namespaces.recordFormerMembers(merged, report.getMembersList());
      }
      merged
          .clearMembers()
          .addAllMembers(report.getMembersList())
          .setMembershipIndex(report.getMembershipIndex());
    }
    namespaces.put(report.getNamespace(), merged.build());
  }

  void declareLost(String name) throws IOException {
    NamespaceRecord namespace = namespaces.get(name);
    if (namespace == null) {
      throw new IOException("no backup lists a namespace '" + name + "'");
    }
    if (Namespaces.isInUse(namespace)) {
      if (responses.containsKey(name)) {
        throw new IOException("namespace " + name + " answers, so it is not lost");
      }
      Optional<String> refusal =
          new MemberProbe(directory.client(), namespace)
              .findRunningMember(
                  () -> directory.heartbeats().getStatus(namespace).getReportsList());
      if (refusal.isPresent()) {
        throw new IOException(refusal.get());
      }
      namespaces.put(
          name, Namespaces.fenceIncarnation(namespace, NamespaceRecord.Condition.DECLARED_LOST));
    }
  }

  /** Throws unless every namespace in use has answered. */
  void checkComplete() throws IOException {
    Collection<String> problems = Maps.filterKeys(failures, this::isInUse).values();
    if (!problems.isEmpty()) {
      throw new IOException(
          String.join("; ", problems)
              + ". A rebuild needs every namespace: start it, run `node rebuild-group` if one member survives, or pass --lost-namespace if its data is permanently lost");
    }
    if (listConfigurations().isEmpty()) {
      throw new IOException(
          responses.isEmpty()
              ? "no namespace has reported to the directory; start the storage nodes"
              : "no namespace has a backup of the directory, so the revoked tokens are unknown");
    }
  }

  private List<Configuration> listConfigurations() {
    return responses.values().stream()
        .map(response -> response.getBackup().getConfiguration())
        .filter(configuration -> !configuration.getDirectoryId().isEmpty())
        .toList();
  }

  private boolean isInUse(String name) {
    return namespaces.containsKey(name) && Namespaces.isInUse(namespaces.get(name));
  }
}
