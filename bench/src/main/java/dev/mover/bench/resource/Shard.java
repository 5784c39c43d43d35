package dev.mover.bench.resource;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.util.Set;

/**
 * The part of a workload that one load generator owns.
 *
 * @param sourceNamespaces resources created in these have the placement SOURCE for the traffic
 * @param concurrency concurrent requests of an import or a read-back in memory
 */
public record Shard(int index, int count, Set<String> sourceNamespaces, int concurrency) {
  public Shard {
    checkArgument(
        index >= 0 && index < count, "the shard index must be in [0, %s), but is %s", count, index);
    sourceNamespaces = Set.copyOf(sourceNamespaces);
  }

  /** Hashes {@code resourceIndex}, because its remainder determines the namespace. */
  boolean containsResource(int resourceIndex) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashInt(resourceIndex).asInt(), count) == index;
  }
}
