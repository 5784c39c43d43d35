package dev.mover.directory;

import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The union of the namespaces' backups of the directory. Heartbeats lead to the first namespaces,
 * and their backups list the rest, so one that is entirely down is noticed.
 */
final class BackupSurvey {
  private static final int NAMESPACE_CONCURRENCY = 16;
  private static final Comparator<Configuration> CONFIGURATION_ORDER =
      Comparator.comparingLong(Configuration::getEpochFloor)
          .thenComparingLong(Configuration::getLogIndex);

  private final LocalDirectory directory;
  private final Map<String, NamespaceRecord> namespaces = new TreeMap<>();
  private final Map<String, ReadBackupResponse> responses = new ConcurrentHashMap<>();
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();
  private final Set<String> revokedTokenIds = new ConcurrentSkipListSet<>();
  private DirectoryConfiguration latest = DirectoryConfiguration.getDefaultInstance();

  private BackupSurvey(LocalDirectory directory) {
    this.directory = directory;
  }

  /** Throws unless every namespace in use answers, or is one of {@code lostNamespaces}. */
  static BackupSurvey readBackups(LocalDirectory directory, List<String> lostNamespaces)
      throws IOException {
    BackupSurvey survey = new BackupSurvey(directory);
    List<NamespaceRecord> unread = survey.listUnreadNamespaces();
    while (!unread.isEmpty()) {
      ParallelTasks.runAll(unread, NAMESPACE_CONCURRENCY, survey::readBackup);
      unread = survey.listUnreadNamespaces();
    }
    for (String name : lostNamespaces) {
      survey.declareLost(name);
    }
    survey.checkComplete();
    return survey;
  }

  /** Returns the latest configuration, with the current members and the declared losses. */
  DirectoryConfiguration getConfiguration() {
    return DirectoryConfiguration.newBuilder()
        .addAllNamespaces(namespaces.values())
        .addAllGatewayIds(latest.getGatewayIdsList())
        .addAllReleasedMoveIds(latest.getReleasedMoveIdsList())
        .addAllCancelledMoveIds(latest.getCancelledMoveIdsList())
        .addAllDrains(
            latest.getDrainsList().stream()
                .filter(
                    drain ->
                        LocalDirectory.isInUse(
                            Objects.requireNonNull(namespaces.get(drain.getNamespace()))))
                .toList())
        .build();
  }

  Set<String> getRevokedTokenIds() {
    return revokedTokenIds;
  }

  List<String> listDirectoryIds() {
    return listConfigurations().stream().map(Configuration::getDirectoryId).distinct().toList();
  }

  long computeEpochFloor(String directoryId) {
    return BackupState.computeEpochFloor(responses.values(), directoryId);
  }

  private void readBackup(NamespaceRecord namespace) {
    try {
      ReadBackupResponse.Builder response = directory.connect(namespace).readBackup().toBuilder();
      revokedTokenIds.addAll(response.getBackup().getRevokedTokenIdsList());
      response.getBackupBuilder().clearRevokedTokenIds();
      responses.put(namespace.getName(), response.build());
    } catch (IOException e) {
      failures.put(namespace.getName(), String.valueOf(e.getMessage()));
    }
  }

  /** Merges the latest configuration, the records of an interrupted run, and the heartbeats. */
  private List<NamespaceRecord> listUnreadNamespaces() throws IOException {
    latest =
        DirectoryConfiguration.parseFrom(
            listConfigurations().stream()
                .max(CONFIGURATION_ORDER)
                .orElse(Configuration.getDefaultInstance())
                .getContent());
    DirectoryConfiguration local =
        directory
            .store()
            .read(
                state ->
                    state.isRebuilding()
                        ? state.describeConfiguration()
                        : DirectoryConfiguration.getDefaultInstance());
    namespaces.clear();
    latest.getNamespacesList().forEach(namespace -> namespaces.put(namespace.getName(), namespace));
    local.getNamespacesList().forEach(namespace -> namespaces.put(namespace.getName(), namespace));
    directory.heartbeats().listNodes(NodeRole.STORAGE).stream()
        .map(NodeHeartbeat::getStorage)
        .filter(report -> report.getReady() && report.getEstablished())
        .filter(report -> report.getVerdict() != IncarnationVerdict.FENCED)
        .forEach(this::mergeReport);
    return namespaces.values().stream()
        .filter(LocalDirectory::isInUse)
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
            || (!LocalDirectory.isInUse(known)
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

  private void declareLost(String name) throws IOException {
    NamespaceRecord namespace = namespaces.get(name);
    if (namespace == null) {
      throw new IOException("no backup lists a namespace '" + name + "'");
    }
    if (LocalDirectory.isInUse(namespace)) {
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

  private void checkComplete() throws IOException {
    List<String> problems = new ArrayList<>();
    for (NamespaceRecord namespace : namespaces.values()) {
      if (LocalDirectory.isInUse(namespace) && failures.containsKey(namespace.getName())) {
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
