package dev.mover.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.mover.runtime.config.Settings;

/**
 * The initial topology and settings of a local cluster.
 *
 * @param replicaCount members of each namespace and of the directory: 3, or 1 for no redundancy
 * @param tls whether every listener requires TLS, with certificates from a new CA
 */
public record ClusterSpec(
    int namespaceCount,
    int gatewayCount,
    int coordinatorCount,
    int replicaCount,
    Settings settings,
    boolean tls) {
  public static final ClusterSpec DEFAULT = new ClusterSpec(3, 2, 2, 3, Settings.DEFAULTS);

  public static final int MAX_COUNT = 200;

  public ClusterSpec {
    validateCount("namespace", namespaceCount);
    validateCount("gateway", gatewayCount);
    validateCount("coordinator", coordinatorCount);
    checkArgument(
        replicaCount == 1 || replicaCount == 3,
        "the replica count must be 1 or 3, but is %s",
        replicaCount);
  }

  /** Describes a plaintext cluster. */
  public ClusterSpec(
      int namespaceCount,
      int gatewayCount,
      int coordinatorCount,
      int replicaCount,
      Settings settings) {
    this(namespaceCount, gatewayCount, coordinatorCount, replicaCount, settings, false);
  }

  private static void validateCount(String name, int count) {
    checkArgument(
        count >= 1 && count <= MAX_COUNT,
        "the %s count must be from 1 to %s, but is %s",
        name,
        MAX_COUNT,
        count);
  }
}
