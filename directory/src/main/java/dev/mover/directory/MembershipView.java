package dev.mover.directory;

import com.google.common.hash.Hashing;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import java.time.Duration;

/**
 * The part of the cluster view that changes only with a membership. Every storage node polls it, so
 * a poll must not cost time or bytes proportional to the number of nodes.
 */
record MembershipView(ClusterView view, long fingerprint, long createdNanos) {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  static MembershipView from(ClusterView fullView) {
    ClusterView.Builder builder =
        ClusterView.newBuilder().addAllDirectoryMembers(fullView.getDirectoryMembersList());
    for (NamespaceStatus status : fullView.getNamespacesList()) {
      NamespaceRecord namespace = status.getRecord();
      builder
          .addNamespacesBuilder()
          .getRecordBuilder()
          .setName(namespace.getName())
          .setIncarnationId(namespace.getIncarnationId())
          .setMembershipIndex(namespace.getMembershipIndex())
          .addAllMembers(namespace.getMembersList());
    }
    ClusterView view = builder.build();
    return new MembershipView(view, computeFingerprint(view), System.nanoTime());
  }

  static long computeFingerprint(ClusterView view) {
    return Hashing.farmHashFingerprint64().hashBytes(view.toByteArray()).asLong();
  }

  boolean isExpired() {
    return System.nanoTime() - createdNanos > MAX_AGE.toNanos();
  }
}
