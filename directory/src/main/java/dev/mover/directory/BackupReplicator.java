package dev.mover.directory;

import com.google.common.collect.Sets;
import dev.mover.protocol.BackupReport;
import dev.mover.protocol.BackupStatus;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.TokenRevocation;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the directory's configuration, revocations and SSH keys in every namespace. Heartbeats
 * carry each namespace's fingerprints, so the leader sends nothing while they match. Thread-safe.
 */
final class BackupReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(BackupReplicator.class);
  private static final int NAMESPACE_CONCURRENCY = 64;

  private record Revocations(long revision, Set<String> tokenIds, long fingerprint) {}

  private final LocalDirectory directory;
  private final AtomicLong lastSshKeyChecksum = new AtomicLong();
  private volatile Revocations revocations = new Revocations(-1, Set.of(), 0);

  BackupReplicator(LocalDirectory directory) {
    this.directory = directory;
  }

  /** Returns what the namespace's leader has last reported, if it has a leader. */
  static Optional<BackupStatus> findStatus(NamespaceStatus namespace) {
    return namespace.getReportsList().stream()
        .filter(StorageReport::getLeader)
        .map(StorageReport::getBackup)
        .findFirst();
  }

  /** Brings every namespace that has a leader up to date. */
  void updateBackups() throws IOException {
    if (!directory.maintainsBackup()) {
      return;
    }
    Configuration configuration = directory.readConfiguration();
    Revocations current = readRevocations();
    List<NamespaceStatus> outdated =
        selectNamespaces(
            directory.listNamespaces(), status -> !isCurrent(status, configuration, current));
    callEach(outdated, namespace -> updateBackup(namespace, configuration, current));
    // After the revocations, so that the directory gets a lost key no earlier than its removal.
    updateSshKeys();
  }

  /**
   * Stores new revocations in the available namespaces. A rebuild reads every namespace, so one is
   * enough; {@link #updateBackups} reaches the others.
   *
   * @throws RpcException UNAVAILABLE if none stored them, unless no namespace has reported yet
   */
  void storeRevocations(List<String> tokenIds) throws IOException {
    storeInAnyNamespace(
        _ -> true,
        namespace -> namespace.storeRevocations(tokenIds),
        "the token is revoked, but no namespace is available to store the backup of that; revoke it again once one is");
  }

  /** Like {@link #storeRevocations}. */
  void storeSshKeys(List<SshKey> keys) throws IOException {
    storeInAnyNamespace(
        BackupReplicator::canStoreSshKeys,
        namespace -> namespace.storeSshKeys(keys),
        "the SSH key is added, but no namespace is available to store its backup; add it again once one is");
  }

  private void storeInAnyNamespace(
      Predicate<BackupStatus> isEligible,
      ParallelTasks.Action<NamespaceClient> action,
      String failureMessage)
      throws IOException {
    List<NamespaceStatus> namespaces = directory.listNamespaces();
    List<NamespaceStatus> available = selectNamespaces(namespaces, isEligible);
    if (callEach(available, action) == 0
        && (!available.isEmpty()
            || namespaces.stream()
                .anyMatch(namespace -> !namespace.getRecord().getIncarnationId().isEmpty()))) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, failureMessage);
    }
  }

  private static List<NamespaceStatus> selectNamespaces(
      List<NamespaceStatus> namespaces, Predicate<BackupStatus> filter) {
    return namespaces.stream()
        .filter(namespace -> findStatus(namespace).filter(filter).isPresent())
        .toList();
  }

  private static boolean canStoreSshKeys(BackupStatus status) {
    return status.getFeatureLevel() >= FeatureLevel.RELEASE_0_4;
  }

  /**
   * Exchanges the missing keys with each namespace that has reported a checksum which the directory
   * had neither now nor in the previous round, since a report lags behind an addition.
   */
  private void updateSshKeys() throws IOException {
    long checksum = directory.store().read(DirectoryStateMachine::getSshKeyChecksum);
    long previousChecksum = lastSshKeyChecksum.getAndSet(checksum);
    List<NamespaceStatus> outdated =
        selectNamespaces(
            directory.listNamespaces(),
            status ->
                canStoreSshKeys(status)
                    && status.getSshKeyChecksum() != checksum
                    && status.getSshKeyChecksum() != previousChecksum);
    if (outdated.isEmpty()) {
      return;
    }
    Set<SshKey> keys = Set.copyOf(directory.store().read(DirectoryStateMachine::listSshKeys));
    for (NamespaceStatus status : outdated) {
      callEach(
          List.of(status),
          namespace -> {
            Set<SshKey> storedKeys = Set.copyOf(namespace.readSshKeys());
            namespace.storeSshKeys(List.copyOf(Sets.difference(keys, storedKeys)));
            mergeSshKeys(directory, Sets.difference(storedKeys, keys));
          });
    }
  }

  static void mergeSshKeys(LocalDirectory directory, Collection<SshKey> keys) throws IOException {
    directory.executeAll(
        keys.stream()
            .map(key -> DirectoryCommand.newBuilder().setMergeSshKey(key).build())
            .toList());
  }

  BackupReport describeBackups() throws IOException {
    Configuration configuration = directory.readConfiguration();
    Revocations current = readRevocations();
    long sshKeyChecksum = directory.store().read(DirectoryStateMachine::getSshKeyChecksum);
    BackupReport.Builder report =
        BackupReport.newBuilder()
            .setFeatureLevel(directory.log().getStatus().featureLevel())
            .setEpochFloor(configuration.getEpochFloor());
    for (NamespaceStatus namespace : directory.listNamespaces()) {
      BackupReport.Namespace.Builder entry =
          report.addNamespacesBuilder().setName(namespace.getRecord().getName());
      findStatus(namespace)
          .ifPresent(
              status ->
                  entry
                      .setStatus(status)
                      .setCurrent(
                          isCurrent(status, configuration, current)
                              && status.getSshKeyChecksum() == sshKeyChecksum));
    }
    return report.build();
  }

  /** The configuration goes last, so a namespace that has one has had every earlier revocation. */
  private void updateBackup(
      NamespaceClient namespace, Configuration configuration, Revocations current)
      throws IOException {
    Failpoints.reach("directory.updateBackup");
    Set<String> storedIds = Set.copyOf(namespace.readBackup().getBackup().getRevokedTokenIdsList());
    namespace.storeRevocations(List.copyOf(Sets.difference(current.tokenIds(), storedIds)));
    namespace.storeConfiguration(configuration);
    // A directory that was rebuilt from one survivor may lack its last revocations.
    for (String tokenId : Sets.difference(storedIds, current.tokenIds())) {
      directory.executeAll(List.of(createRevocation(tokenId)));
    }
  }

  static DirectoryCommand createRevocation(String tokenId) {
    return DirectoryCommand.newBuilder()
        .setActor("backup")
        .setRevokeToken(TokenRevocation.newBuilder().setTokenId(tokenId))
        .build();
  }

  private Revocations readRevocations() throws IOException {
    long revision = directory.store().read(DirectoryStateMachine::getPosition).getRevision();
    Revocations current = revocations;
    if (current.revision() != revision) {
      Set<String> ids =
          Set.copyOf(directory.store().read(DirectoryStateMachine::listRevokedTokenIds));
      current = new Revocations(revision, ids, BackupState.computeFingerprint(ids));
      revocations = current;
    }
    return current;
  }

  /** Returns the number of namespaces in which {@code action} succeeded. */
  private int callEach(
      List<NamespaceStatus> namespaces, ParallelTasks.Action<NamespaceClient> action)
      throws IOException {
    Set<String> succeededNames = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        namespaces,
        NAMESPACE_CONCURRENCY,
        namespace -> {
          try {
            action.run(directory.connect(namespace.getRecord()));
            succeededNames.add(namespace.getRecord().getName());
          } catch (IOException e) {
            LOG.warn("The directory's backup is outdated: {}", e.getMessage());
          }
        });
    return succeededNames.size();
  }

  private static boolean isCurrent(
      BackupStatus status, Configuration configuration, Revocations revocations) {
    return status.getConfigurationFingerprint() == BackupState.computeFingerprint(configuration)
        && status.getRevocationFingerprint() == revocations.fingerprint();
  }
}
