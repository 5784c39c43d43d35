package dev.mover.replication.microraft;

import static dev.mover.replication.microraft.RaftModels.FACTORY;

import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.AppendResponse;
import dev.mover.replication.proto.ElectionRequest;
import dev.mover.replication.proto.ElectionRequest.Kind;
import dev.mover.replication.proto.ElectionResponse;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.proto.WireEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Converts between envelopes and MicroRaft's messages. */
public final class MessageCodec {
  /** MicroRaft only prints its group id. The real one is checked once for each stream. */
  static final String GROUP_ID = "group";

  private MessageCodec() {}

  /** Encodes any message but the two requests that {@code Replicator} builds from the store. */
  public static Envelope.Builder encodeMessage(RaftMessage message) {
    Envelope.Builder envelope = Envelope.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case AppendEntriesSuccessResponse response ->
          envelope.setAppendResponse(
              AppendResponse.newBuilder()
                  .setSuccess(true)
                  .setIndex(response.getLastLogIndex())
                  .setFlowSequence(response.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse response ->
          envelope.setAppendResponse(
              AppendResponse.newBuilder()
                  .setIndex(response.getExpectedNextIndex())
                  .setFlowSequence(response.getFlowControlSequenceNumber()));
      case PreVoteRequest request ->
          envelope.setElectionRequest(
              encodeElection(Kind.PRE_VOTE, request.getLastLogTerm(), request.getLastLogIndex()));
      case VoteRequest request ->
          envelope.setElectionRequest(
              encodeElection(
                  request.isSticky() ? Kind.VOTE : Kind.TRANSFER_VOTE,
                  request.getLastLogTerm(),
                  request.getLastLogIndex()));
      case TriggerLeaderElectionRequest request ->
          envelope.setElectionRequest(
              encodeElection(Kind.TRANSFER, request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response ->
          envelope.setElectionResponse(
              ElectionResponse.newBuilder().setPreVote(true).setGranted(response.isGranted()));
      case VoteResponse response ->
          envelope.setElectionResponse(
              ElectionResponse.newBuilder().setGranted(response.isGranted()));
      default -> throw new IllegalArgumentException("unexpected Raft message " + message);
    };
  }

  public static RaftMessage decodeAppendRequest(Endpoint sender, int term, AppendRequest request)
      throws IOException {
    List<LogEntry> entries = new ArrayList<>(request.getEntriesCount());
    long index = request.getPrevious().getIndex();
    for (WireEntry entry : request.getEntriesList()) {
      entries.add(
          RaftModels.toLogEntry(
              ++index, entry.getTerm(), entry.getMembershipChange(), entry.getBody()));
    }
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setPreviousLogTerm(request.getPrevious().getTerm())
        .setPreviousLogIndex(request.getPrevious().getIndex())
        .setCommitIndex(request.getCommitIndex())
        .setLogEntries(entries)
        .setFlowControlSequenceNumber(request.getFlowSequence())
        .build();
  }

  public static RaftMessage decodeSnapshotRequest(
      Endpoint sender, int term, AppendRequest request) {
    SnapshotChunk chunk =
        RaftModels.toSnapshotChunk(
            SnapshotMarker.newBuilder()
                .setPosition(request.getPrevious())
                .setMembership(request.getSnapshotMembership())
                .build());
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setSenderLeader(true)
        .setSnapshotTerm(chunk.getTerm())
        .setSnapshotIndex(chunk.getIndex())
        .setTotalSnapshotChunkCount(1)
        .setSnapshotChunk(chunk)
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(chunk.getGroupMembersView())
        .setFlowControlSequenceNumber(request.getFlowSequence())
        .build();
  }

  /** A failure omits the rejected index, so that MicroRaft leaves nextIndex to the caller. */
  public static RaftMessage decodeAppendResponse(
      Endpoint sender, int term, AppendResponse response) {
    if (response.getSuccess()) {
      return FACTORY
          .createAppendEntriesSuccessResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setLastLogIndex(response.getIndex())
          .setFlowControlSequenceNumber(response.getFlowSequence())
          .build();
    }
    return FACTORY
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setFlowControlSequenceNumber(response.getFlowSequence())
        .build();
  }

  public static RaftMessage decodeElectionRequest(
      Endpoint sender, int term, ElectionRequest request) throws IOException {
    LogPosition last = request.getLast();
    return switch (request.getKind()) {
      case PRE_VOTE ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.getTerm())
              .setLastLogIndex(last.getIndex())
              .build();
      case VOTE, TRANSFER_VOTE ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.getTerm())
              .setLastLogIndex(last.getIndex())
              .setSticky(request.getKind() == Kind.VOTE)
              .build();
      case TRANSFER ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(last.getTerm())
              .setLastLogIndex(last.getIndex())
              .build();
      case UNRECOGNIZED ->
          throw new IOException("unknown election request kind " + request.getKindValue());
    };
  }

  public static RaftMessage decodeElectionResponse(
      Endpoint sender, int term, ElectionResponse response) {
    return response.getPreVote()
        ? FACTORY
            .createPreVoteResponseBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setGranted(response.getGranted())
            .build()
        : FACTORY
            .createVoteResponseBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(term)
            .setGranted(response.getGranted())
            .build();
  }

  private static ElectionRequest.Builder encodeElection(Kind kind, int lastTerm, long lastIndex) {
    return ElectionRequest.newBuilder()
        .setKind(kind)
        .setLast(LogPosition.newBuilder().setTerm(lastTerm).setIndex(lastIndex));
  }
}
