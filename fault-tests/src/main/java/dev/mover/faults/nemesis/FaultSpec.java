package dev.mover.faults.nemesis;

import java.util.Map;
import java.util.Set;

/**
 * The faults of a local {@link FaultRun}.
 *
 * @param kinds the faults with which a group's round begins
 * @param cutoverResourceCount the number of additional resources with a {@link CutoverNemesis}
 * @param settings cluster settings that override those of the seed
 * @param haltedFailpoints a thread-safe set to which the run adds; halts prefer other failpoints
 * @param tls whether every listener requires TLS
 */
record FaultSpec(
    Set<FaultKind> kinds,
    int cutoverResourceCount,
    Map<String, String> settings,
    Set<String> haltedFailpoints,
    boolean tls) {}
