package dev.mover.git.fetch;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.write.PackSelection;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Computes one round of a fetch: acknowledgments, the shallow boundary and the pack's objects.
 *
 * <p>A client may request any stored object. Objects are never dropped and their history is always
 * complete, so a fetch that races a force push succeeds.
 */
final class FetchResponder {
  /** An entry of the selection, and the share of a commit among every five objects. */
  private static final int CLONE_BYTES_PER_OBJECT = PackSelection.BYTES_PER_OBJECT + 40;

  /** A shallow fetch has no parent edges, so the content of this many haves is excluded instead. */
  private static final int MAX_SHALLOW_BASE_COUNT = 16;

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

  PackResponse.Content selectObjects(ShallowUpdate shallowUpdate, Keepalive keepalive)
      throws IOException {
    if (commonCommits.isEmpty() && !requestedCommits.isEmpty() && !request.changesDepth()) {
      reader.getMemory().expectBytes(reader.countStoredObjects() * CLONE_BYTES_PER_OBJECT);
    }
    ObjectSelection selection = new ObjectSelection(request, reader);
    boolean isFullClone =
        commonCommits.isEmpty()
            && !requestedCommits.isEmpty()
            && !request.changesDepth()
            && request.clientShallows.isEmpty()
            && request.filter.equals(ObjectFilter.NONE);
    if (isFullClone) {
      selectWholeHistory(selection);
    }
    for (ObjectId want : request.wants) {
      selection.addRequestedObject(want);
    }
    if (!isFullClone) {
      selectMissingCommits(selection, shallowUpdate, keepalive);
    }
    if (request.hasOption("include-tag")) {
      selection.addFollowingTags(state.refs());
    }
    return selection.createContent();
  }

  /** Only the history of HEAD is cached, because most clones include it. */
  private void selectWholeHistory(ObjectSelection selection) throws IOException {
    Ref head = state.refs().findRef(state.headTarget());
    List<Node> tips = new ArrayList<>(requestedCommits);
    int headIndex = head == null ? -1 : tips.indexOf(head.getId());
    Collections.swap(tips, 0, Math.max(headIndex, 0));
    selection.addHistory(tips, /* updatesBitmap= */ headIndex >= 0, graph);
  }

  private void selectMissingCommits(
      ObjectSelection selection, ShallowUpdate shallowUpdate, Keepalive keepalive)
      throws IOException {
    Set<ObjectId> shallowCommits = new HashSet<>(request.clientShallows);
    shallowCommits.addAll(shallowUpdate.shallow());
    List<Node> wants = new ArrayList<>(requestedCommits);
    Set<ObjectId> wantedIds = new HashSet<>(peeledWants);
    List<Node> haves = new ArrayList<>(commonCommits);
    for (Node commit : shallowUpdate.unshallow()) {
      haves.add(commit);
      wants.addAll(graph.findCommits(commit.parents));
      // As in git, the parents of a former boundary count as wants, so no filter omits them.
      wantedIds.addAll(commit.parents);
    }
    List<Node> commits =
        new CommitSelection(graph, shallowCommits, keepalive).selectCommits(wants, haves);
    Set<Node> bases = findClientParents(commits, shallowCommits);
    if (!shallowCommits.isEmpty() && !commits.isEmpty()) {
      bases.addAll(haves.subList(0, Math.min(haves.size(), MAX_SHALLOW_BASE_COUNT)));
    }
    for (Node base : bases) {
      keepalive.sendIfDue();
      selection.excludeContent(base);
    }
    for (Node commit : commits) {
      keepalive.sendIfDue();
      selection.addCommit(commit, wantedIds.contains(commit));
    }
  }

  private Set<Node> findClientParents(List<Node> commits, Set<ObjectId> shallowCommits)
      throws IOException {
    Set<Node> parents = new LinkedHashSet<>();
    for (Node commit : commits) {
      if (!shallowCommits.contains(commit)) {
        for (ObjectId parentId : commit.parents) {
          Node parent = graph.getCommit(parentId);
          if (parent.clientHas) {
            parents.add(parent);
          }
        }
      }
    }
    return parents;
  }
}
