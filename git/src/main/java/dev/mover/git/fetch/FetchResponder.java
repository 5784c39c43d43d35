package dev.mover.git.fetch;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.refs.RefState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Computes one round of a fetch: acknowledgments, the shallow boundary and the pack's objects.
 *
 * <p>A client may request any stored object. Its history is always complete and only a prune drops
 * it, so a fetch that races a force push succeeds.
 */
final class FetchResponder {
  private final FetchRequest request;
  private final RefState state;
  private final ObjectReader reader;
  private final PacketOutput output;

  private final CommitGraph graph;
  private final Set<ObjectId> peeledWants = new LinkedHashSet<>();
  private final List<Node> requestedCommits;

  /** The haves that are stored, and the commits that they are or that they tag. */
  private final List<ObjectId> commonIds = new ArrayList<>();

  private final List<Node> commonCommits;

  FetchResponder(FetchRequest request, RefState state, ObjectReader reader, PacketOutput output)
      throws IOException {
    this.request = request;
    this.state = state;
    this.reader = reader;
    this.output = output;

    this.graph = new CommitGraph(reader);
    for (ObjectId want : request.wants) {
      if (reader.findObject(want) == null) {
        reader.verifyIndexes();
        throw new FetchRefusedException("not our ref " + want.name());
      }
      peeledWants.add(reader.peelTags(want));
    }
    this.requestedCommits = graph.findCommits(peeledWants);
    Set<ObjectId> peeledHaves = new LinkedHashSet<>();
    for (ObjectId have : request.haves) {
      if (reader.findObject(have) != null) {
        commonIds.add(have);
        peeledHaves.add(reader.peelTags(have));
      }
    }
    this.commonCommits = graph.findCommits(peeledHaves);
  }

  /** See {@link FetchRound.Preamble}. */
  @Nullable ShallowUpdate negotiateVersion0() throws IOException {
    if (request.wants.isEmpty()) {
      return null;
    }
    ShallowUpdate shallowUpdate = computeShallowUpdate();
    if (request.changesDepth()) {
      shallowUpdate.writeTo(output);
      output.writeFlushPacket();
    }
    return request.negotiating && acknowledgeVersion0() ? shallowUpdate : null;
  }

  /** See {@link FetchRound.Preamble}. */
  @Nullable ShallowUpdate negotiateVersion2() throws IOException {
    boolean waitForDone = request.hasOption("wait-for-done");
    if (request.wants.isEmpty() && !waitForDone) {
      return null;
    }
    boolean negotiating = !request.hasOption("done") && (waitForDone || !request.haves.isEmpty());
    if (negotiating && !acknowledgeVersion2(waitForDone)) {
      return null;
    }
    ShallowUpdate shallowUpdate = computeShallowUpdate();
    if (request.changesDepth() || !request.clientShallows.isEmpty()) {
      output.writeLine("shallow-info");
      shallowUpdate.writeTo(output);
      output.writeDelimiterPacket();
    }
    output.writeLine("packfile");
    return shallowUpdate;
  }

  /** Returns whether the pack follows. */
  private boolean acknowledgeVersion0() throws IOException {
    boolean detailed = request.hasOption("multi_ack_detailed");
    boolean done = request.hasOption("done");
    if (commonIds.isEmpty()) {
      output.writeLine("NAK");
      return done;
    }
    if (!detailed && !request.hasOption("multi_ack")) {
      output.writeLine("ACK " + commonIds.getFirst().name());
      return done;
    }
    for (ObjectId id : commonIds) {
      output.writeLine("ACK " + id.name() + (detailed ? " common" : " continue"));
    }
    String lastAcknowledgment = "ACK " + commonIds.getLast().name();
    if (!done) {
      boolean ready = detailed && Negotiation.isReady(graph, requestedCommits, commonCommits);
      if (ready) {
        output.writeLine(lastAcknowledgment + " ready");
      }
      output.writeLine("NAK");
      if (!ready || !request.hasOption("no-done")) {
        return false;
      }
    }
    output.writeLine(lastAcknowledgment);
    return true;
  }

  /** Returns whether the pack follows. */
  private boolean acknowledgeVersion2(boolean waitForDone) throws IOException {
    boolean ready = !waitForDone && Negotiation.isReady(graph, requestedCommits, commonCommits);
    output.writeLine("acknowledgments");
    if (commonIds.isEmpty()) {
      output.writeLine("NAK");
    }
    for (ObjectId id : commonIds) {
      output.writeLine("ACK " + id.name());
    }
    if (ready) {
      output.writeLine("ready");
      output.writeDelimiterPacket();
    } else {
      output.writeFlushPacket();
    }
    return ready;
  }

  ShallowUpdate computeShallowUpdate() throws IOException {
    return ShallowUpdate.compute(request, requestedCommits, graph, state, reader);
  }

  PackResponse.Content selectObjects(
      ShallowUpdate shallowUpdate, ReachabilitySource reachability, Keepalive keepalive)
      throws IOException {
    return new FetchPlanner(request, state, reader, graph, reachability, keepalive)
        .planPack(peeledWants, requestedCommits, commonCommits, shallowUpdate);
  }
}
