package dev.mover.protocol.namespace;

import dev.mover.protocol.SshKey;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The latest record of each SSH key. The content does not depend on the order or the repetition of
 * merges, so the directory, its backups and the gateways converge. Thread-safe.
 */
public final class SshKeySet {
  public static final Comparator<SshKey> RECORD_ORDER =
      Comparator.comparingLong(SshKey::getAddedAtMillis).thenComparing(SshKey::getId);

  private final NavigableMap<String, SshKey> keysByFingerprint = new ConcurrentSkipListMap<>();
  private volatile long checksum;

  /** Returns the term of {@code key} in {@link #getChecksum}. */
  public static long computeChecksum(SshKey key) {
    return BackupState.computeFingerprint(List.of(key.getId() + ' ' + key.getAddedAtMillis()));
  }

  public synchronized void mergeKey(SshKey key) {
    SshKey known = keysByFingerprint.get(key.getFingerprint());
    if (known == null || RECORD_ORDER.compare(key, known) > 0) {
      keysByFingerprint.put(key.getFingerprint(), key);
      checksum = checksum + computeChecksum(key) - (known == null ? 0 : computeChecksum(known));
    }
  }

  public Optional<SshKey> findKey(String fingerprint) {
    return Optional.ofNullable(keysByFingerprint.get(fingerprint));
  }

  public List<SshKey> listAfter(String fingerprint, int limit) {
    return keysByFingerprint.tailMap(fingerprint, false).values().stream().limit(limit).toList();
  }

  /** Returns an order-independent hash of the records. */
  public long getChecksum() {
    return checksum;
  }
}
