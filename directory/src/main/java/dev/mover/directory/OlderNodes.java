package dev.mover.directory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeBuild;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * The nodes that run a release below feature level 4. State that moves between namespaces, and
 * tokens that any gateway may receive, use a new format only when there is none. Thread-safe.
 */
public final class OlderNodes {
  /** A restart of the node, or an election in the directory, hides its heartbeats for a while. */
  static final Duration RETENTION = Duration.ofMinutes(1);

  private final Cache<String, NodeBuild> buildsByNodeId;
  private volatile boolean isEmpty = true;

  OlderNodes(Ticker ticker) {
    buildsByNodeId = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(RETENTION).build();
  }

  synchronized void recordBuilds(Map<String, NodeBuild> builds) {
    builds.forEach(
        (nodeId, build) -> {
          if (build.getFeatureLevel() < FeatureLevel.RELEASE_0_4) {
            buildsByNodeId.put(nodeId, build);
          } else {
            buildsByNodeId.invalidate(nodeId);
          }
        });
    isEmpty = findNodeId().isEmpty();
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public Optional<String> findNodeId() {
    return buildsByNodeId.asMap().keySet().stream().min(Comparator.naturalOrder());
  }
}
