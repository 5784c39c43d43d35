package dev.mover.replication.microraft;

import dev.mover.replication.proto.Member;
import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A member as MicroRaft sees it. Endpoints are equal if their disk ids are. */
public record Endpoint(Member member) implements RaftEndpoint {
  @Override
  public String getId() {
    return member.getNodeId();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Endpoint endpoint
        && member.getDiskId().equals(endpoint.member.getDiskId());
  }

  @Override
  public int hashCode() {
    return member.getDiskId().hashCode();
  }

  @Override
  public String toString() {
    return member.getNodeId() + "/" + member.getDiskId();
  }
}
