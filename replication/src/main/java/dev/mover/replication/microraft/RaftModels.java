package dev.mover.replication.microraft;

import com.google.protobuf.ByteString;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.MembershipChange;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.proto.WireEntry;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.store.StoredEntry;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts entries, memberships and markers to and from MicroRaft's model objects. */
public final class RaftModels {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** Carries a batch to the store, which takes it, so that MicroRaft's log retains no bytes. */
  static final class BatchOperation {
    private @Nullable ByteString body;

    BatchOperation(ByteString body) {
      this.body = body;
    }

    private ByteString takeBody() {
      ByteString result = Objects.requireNonNull(body, "the batch is already stored");
      body = null;
      return result;
    }
  }

  private RaftModels() {}

  static WireEntry takeEntry(LogEntry entry) {
    WireEntry.Builder result = WireEntry.newBuilder().setTerm(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp operation) {
      Membership.Builder membership = Membership.newBuilder().setIndex(entry.getIndex());
      for (RaftEndpoint endpoint : operation.getMembers()) {
        if (operation.getVotingMembers().contains(endpoint)) {
          membership.addVoters(((Endpoint) endpoint).member());
        } else {
          membership.addLearners(((Endpoint) endpoint).member());
        }
      }
      MembershipChange change =
          MembershipChange.newBuilder()
              .setMembership(membership)
              .setSubject(((Endpoint) operation.getEndpoint()).member())
              .build();
      return result.setMembershipChange(true).setBody(change.toByteString()).build();
    }
    return result.setBody(((BatchOperation) entry.getOperation()).takeBody()).build();
  }

  static LogEntry toLogEntry(long index, int term, boolean membershipChange, ByteString body)
      throws IOException {
    Object operation =
        membershipChange ? toOperation(MembershipChange.parseFrom(body)) : new BatchOperation(body);
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(operation)
        .build();
  }

  static SnapshotChunk toSnapshotChunk(SnapshotMarker marker) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setIndex(marker.getPosition().getIndex())
        .setTerm(marker.getPosition().getTerm())
        .setOperation(marker)
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(toView(marker.getMembership()))
        .build();
  }

  /** Presents the committed prefix as a snapshot; the {@code Applier} reads it from the store. */
  public static RestoredRaftState restoreState(LogStore store, Member local) throws IOException {
    SnapshotMarker marker = store.createMarker(store.getCommitIndex());
    SnapshotChunk chunk = toSnapshotChunk(marker);
    List<LogEntry> entries = new ArrayList<>();
    for (StoredEntry entry : store.getEntries(chunk.getIndex(), Long.MAX_VALUE, Long.MAX_VALUE)) {
      ByteString body = entry.isMembershipChange() ? entry.readBody() : ByteString.EMPTY;
      entries.add(toLogEntry(entry.getIndex(), entry.getTerm(), entry.isMembershipChange(), body));
    }
    MemberState state = store.getState();
    Endpoint votedFor =
        state.getVotedDiskId().isEmpty()
            ? null
            : new Endpoint(Member.newBuilder().setDiskId(state.getVotedDiskId()).build());
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(local))
            .setVoting(Memberships.isVoter(marker.getMembership(), local.getDiskId()))
            .build(),
        // MicroRaft cannot restore a member whose role differs between these two memberships.
        toView(marker.getMembership().toBuilder().setIndex(0).build()),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(state.getTerm())
            .setVotedFor(votedFor)
            .build(),
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(chunk.getIndex())
            .setTerm(chunk.getTerm())
            .setSnapshotChunks(List.of(chunk))
            .setGroupMembersView(chunk.getGroupMembersView())
            .build(),
        entries);
  }

  private static UpdateRaftGroupMembersOp toOperation(MembershipChange change) {
    RaftGroupMembersView view = toView(change.getMembership());
    Endpoint subject = new Endpoint(change.getSubject());
    MembershipChangeMode mode = MembershipChangeMode.REMOVE_MEMBER;
    if (view.getVotingMembers().contains(subject)) {
      mode = MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    } else if (view.getMembers().contains(subject)) {
      mode = MembershipChangeMode.ADD_LEARNER;
    }
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(view.getMembers())
        .setVotingMembers(view.getVotingMembers())
        .setEndpoint(subject)
        .setMode(mode)
        .build();
  }

  private static RaftGroupMembersView toView(Membership membership) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(membership.getIndex())
        .setMembers(Memberships.streamMembers(membership).<RaftEndpoint>map(Endpoint::new).toList())
        .setVotingMembers(
            membership.getVotersList().stream().<RaftEndpoint>map(Endpoint::new).toList())
        .build();
  }
}
