package dev.mover.protocol.namespace;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupResponse;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * A namespace's backup of the directory, and the fence against an erased one. One thread writes;
 * any thread may read.
 *
 * <p>Revocations and SSH keys are only added. The configuration is replaced by a later one of the
 * same directory, or by one with a higher epoch floor, which only a rebuild sends. So an empty
 * directory cannot overwrite it.
 */
public final class BackupState {
  public static final Comparator<Configuration> CONFIGURATION_ORDER =
      Comparator.comparingLong(Configuration::getEpochFloor)
          .thenComparingLong(Configuration::getLogIndex);

  /**
   * Only a lost or unread namespace knows a resource's latest epochs, and gateways still cache
   * them. Each move of the resource takes one.
   */
  public static final long LOST_EPOCH_MARGIN = 1_000_000;

  private final NavigableSet<String> revokedTokenIds = new ConcurrentSkipListSet<>();
  private final SshKeySet sshKeys = new SshKeySet();
  private volatile Configuration configuration = Configuration.getDefaultInstance();
  private volatile long revocationFingerprint;

  BackupState() {}

  /** Returns a hash of everything but the log index. */
  public static long computeFingerprint(Configuration configuration) {
    return computeHash(configuration.toBuilder().clearLogIndex().build().toByteString());
  }

  /** Returns an order-independent hash of distinct ids. */
  public static long computeFingerprint(Collection<String> tokenIds) {
    return tokenIds.stream().mapToLong(id -> computeHash(ByteString.copyFromUtf8(id))).sum();
  }

  /**
   * Returns an epoch that no earlier directory has exceeded. A directory allocates a resource's
   * next epoch only after a namespace has recorded the previous one, or just above its own floor.
   * So at most one more epoch exists than the namespaces know of.
   */
  public static long computeEpochFloor(
      Collection<ReadBackupResponse> responses, long ownFloor, boolean lacksNamespace) {
    long highestEpoch = ownFloor;
    for (ReadBackupResponse response : responses) {
      highestEpoch =
          Math.max(highestEpoch, response.getBackup().getConfiguration().getEpochFloor());
      highestEpoch = Math.max(highestEpoch, response.getHighestEpoch());
    }
    return highestEpoch + 1 + (lacksNamespace ? LOST_EPOCH_MARGIN : 0);
  }

  /** Returns the configuration and at most {@code limit} token ids above {@code afterTokenId}. */
  DirectoryBackup readPage(String afterTokenId, int limit) {
    return DirectoryBackup.newBuilder()
        .setConfiguration(configuration)
        .addAllRevokedTokenIds(
            revokedTokenIds.tailSet(afterTokenId, false).stream().limit(limit).toList())
        .build();
  }

  public DirectoryBackup createCheckpoint() {
    return readPage("", Integer.MAX_VALUE).toBuilder()
        .addAllSshKeys(sshKeys.listAfter("", Integer.MAX_VALUE))
        .build();
  }

  public void loadCheckpoint(DirectoryBackup checkpoint) {
    configuration = checkpoint.getConfiguration();
    addRevocations(checkpoint);
    checkpoint.getSshKeysList().forEach(sshKeys::mergeKey);
  }

  /** Returns the directory that stored the configuration, or an empty string. */
  public String getDirectoryId() {
    return configuration.getDirectoryId();
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  public SshKeySet getSshKeys() {
    return sshKeys;
  }

  long getRevocationFingerprint() {
    return revocationFingerprint;
  }

  CommandResult storeBackup(DirectoryBackup backup) {
    if (backup.hasConfiguration()) {
      Configuration next = backup.getConfiguration();
      boolean isSameDirectory = next.getDirectoryId().equals(configuration.getDirectoryId());
      if (configuration.getDirectoryId().isEmpty()
          || next.getEpochFloor() > configuration.getEpochFloor()
          || (isSameDirectory
              && next.getEpochFloor() == configuration.getEpochFloor()
              && next.getLogIndex() >= configuration.getLogIndex())) {
        configuration = next;
      } else if (!isSameDirectory) {
        return CommandResult.newBuilder()
            .setRejection(
                "StoreBackup needs directory %s or an epoch floor above %d"
                    .formatted(configuration.getDirectoryId(), configuration.getEpochFloor()))
            .build();
      }
    }
    addRevocations(backup);
    backup.getSshKeysList().forEach(sshKeys::mergeKey);
    return CommandResult.getDefaultInstance();
  }

  /**
   * Returns a rejection if {@code command} rests on entries that the directory has lost. Once every
   * namespace has the floor, no copy, pin or purge can appear that a rebuild has not seen.
   */
  Optional<String> findEpochViolation(NamespaceCommand command) {
    long floor = configuration.getEpochFloor();
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
        && command.getPurge().hasEpochFloor()
        && command.getPurge().getEpochFloor() < floor) {
      return Optional.of("Purge is from before the directory's rebuild or recovery");
    }
    if (floor == 0
        || !(command.hasCreate()
            || command.hasStageFork()
            || command.hasStage()
            || command.hasPin())) {
      return Optional.empty();
    }
    long epoch = command.hasPin() ? command.getPin().getMoveEpoch() : command.getCopy().getEpoch();
    return epoch > floor
        ? Optional.empty()
        : Optional.of(
            "epoch %d is from before the directory's rebuild or recovery, whose epoch floor is %d"
                .formatted(epoch, floor));
  }

  private void addRevocations(DirectoryBackup backup) {
    long fingerprint = revocationFingerprint;
    for (String id : backup.getRevokedTokenIdsList()) {
      if (revokedTokenIds.add(id)) {
        fingerprint += computeHash(ByteString.copyFromUtf8(id));
      }
    }
    revocationFingerprint = fingerprint;
  }

  private static long computeHash(ByteString bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes.toByteArray()))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
