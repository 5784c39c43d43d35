package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.namespace.SshKeySet;

/** Adds SSH keys. A key is removed by the revocation of its id or of an issuer's. */
final class SshKeyTransitions {
  static final String CHECKSUM = "ssh-key-checksum";

  /** Every gateway and storage node keeps the records in memory, removed ones included. */
  static final int MAX_KEY_COUNT = 100_000;

  static final String KEY_COUNT = "ssh-key-count";

  private final DirectoryTables tables;

  SshKeyTransitions(DirectoryTables tables) {
    this.tables = tables;
  }

  boolean isActive(SshKey key) {
    return !tables.revocations.contains(key.getId())
        && key.getIssuerIdsList().stream().noneMatch(tables.revocations::contains);
  }

  /** Repeating the addition of an active key with the same access changes nothing. */
  void addKey(DirectoryCommand command) throws GuardException {
    SshKey key = command.getAddSshKey();
    requireIdentifier("key id", key.getId());
    require(isActive(key), "the token that adds the SSH key is revoked");
    SshKey known = tables.sshKeys.find(key.getFingerprint()).orElse(null);
    if (known != null && isActive(known)) {
      require(
          known.getSubject().equals(key.getSubject())
              && known.getCanWrite() == key.getCanWrite()
              && known.getResourceId().equals(key.getResourceId()),
          "the SSH key %s already gives %s; remove key %s first, or use another key",
          key.getFingerprint(),
          describeAccess(known),
          known.getId());
      return;
    }
    require(
        known != null || tables.getCounter(KEY_COUNT) < MAX_KEY_COUNT,
        "the cluster has reached the limit of %d SSH keys, removed ones included",
        MAX_KEY_COUNT);
    long minTimeMillis = known == null ? 0 : known.getAddedAtMillis() + 1;
    mergeKey(
        key.toBuilder().setAddedAtMillis(Math.max(command.getTimeMillis(), minTimeMillis)).build());
    tables.appendEvent(
        command, "ssh-key.add", key.getId(), key.getFingerprint() + ": " + describeAccess(key));
  }

  /** Has the effect of {@link SshKeySet#mergeKey}. */
  void mergeKey(SshKey key) {
    SshKey known = tables.sshKeys.find(key.getFingerprint()).orElse(null);
    long checksum = tables.getCounter(CHECKSUM) + SshKeySet.computeChecksum(key);
    if (known == null) {
      tables.incrementCounter(KEY_COUNT);
    } else if (SshKeySet.RECORD_ORDER.compare(key, known) > 0) {
      checksum -= SshKeySet.computeChecksum(known);
      tables.sshKeyIds.delete(known.getId());
    } else {
      return;
    }
    tables.sshKeys.put(key.getFingerprint(), key);
    tables.sshKeyIds.put(key.getId(), key.getFingerprint());
    tables.metadata.put(CHECKSUM, Long.toString(checksum));
    tables.appendChange(DirectoryTables.SSH_KEY_CHANGE_PREFIX + key.getFingerprint());
  }

  private static String describeAccess(SshKey key) {
    return "%s scope %s on %s"
        .formatted(key.getSubject(), key.getCanWrite() ? "write" : "read", key.getResource());
  }
}
