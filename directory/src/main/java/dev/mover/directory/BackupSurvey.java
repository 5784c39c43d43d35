package dev.mover.directory;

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
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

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
    return namespaces.values().stream()
        .filter(Namespaces::isInUse)
        .map(NamespaceRecord::getName)
        .filter(
            name ->
                responses
                        .getOrDefault(name, ReadBackupResponse.getDefaultInstance())
                        .getFeatureLevel()
                    < FeatureLevel.RELEASE_0_4)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  Configuration findLatestConfiguration() {
    return listConfigurations().stream()
        .max(BackupState.CONFIGURATION_ORDER)
        .orElse(Configuration.getDefaultInstance());
  }

  /** Returns the latest configuration, with the current members and the declared losses. */
  DirectoryConfiguration getConfiguration() {
    return DirectoryConfiguration.newBuilder()
        .addAllNamespaces(namespaces.values())
        .setPlacementPolicy(latest.getPlacementPolicy())
        .addAllGatewayIds(latest.getGatewayIdsList())
        .addAllReleasedMoveIds(latest.getReleasedMoveIdsList())
        .addAllCancelledMoveIds(latest.getCancelledMoveIdsList())
        .addAllDrains(
            latest.getDrainsList().stream()
                .filter(
                    drain ->
                        Namespaces.isInUse(
                            Objects.requireNonNull(namespaces.get(drain.getNamespace()))))
                .toList())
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

  Collection<ReadBackupResponse> getResponses() {
    return responses.values();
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
    List<String> problems = new ArrayList<>();
    for (NamespaceRecord namespace : namespaces.values()) {
      if (Namespaces.isInUse(namespace) && failures.containsKey(namespace.getName())) {
        problems.add(failures.get(namespace.getName()));
      }
    }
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
}
