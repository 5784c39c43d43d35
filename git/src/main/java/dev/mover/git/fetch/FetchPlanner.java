package dev.mover.git.fetch;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.ReachabilityLookup;
import dev.mover.git.pack.write.PackSelection;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Selects the objects of one fetch by the cheapest method: the reachability index for a clone or
 * many commits, the changed paths for a few commits, and otherwise a walk of whole trees.
 */
record FetchPlanner(
    FetchRequest request,
    RefState state,
    ObjectReader reader,
    CommitGraph graph,
    ReachabilitySource reachability,
    Keepalive keepalive) {
  /** An entry of the selection, and the share of a commit among every five objects. */
  private static final int CLONE_BYTES_PER_OBJECT = PackSelection.BYTES_PER_OBJECT + 40;

  /** A shallow fetch has no parent edges, so the content of this many haves is excluded instead. */
  private static final int MAX_SHALLOW_BASE_COUNT = 16;

  /**
   * Walking one commit, and encoding the deltas whose bases a walk does not find at the client,
   * costs about as much as scanning the index for this many objects.
   */
  private static final int INDEXED_OBJECTS_PER_COMMIT = 16_384;

  private static final int MIN_INDEXED_COMMIT_COUNT = 16;

  /** The index does not help a client that has more commits outside it. */
  private static final int MAX_UNINDEXED_CLIENT_COMMIT_COUNT = 2000;

  private static final int MAX_COMPARED_COMMIT_COUNT = 256;

  /** Sending this many bytes costs about as much as marking one object that the client has. */
  private static final int SENT_BYTES_PER_MARK = 64;

  /**
   * @param peeledWants the wants, with each tag replaced by its target
   * @param requestedCommits the commits among {@code peeledWants}
   * @param commonCommits the stored commits among the haves
   */
  PackResponse.Content planPack(
      Set<ObjectId> peeledWants,
      List<Node> requestedCommits,
      List<Node> commonCommits,
      ShallowUpdate shallowUpdate)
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
    CommitSelection walk = new CommitSelection(graph, shallowCommits, keepalive);
    walk.addTips(wants, haves);
    List<Node> commits = null;
    // A partial clone may lack the indexed content of a tree that it names.
    if (shallowCommits.isEmpty()
        && !wants.isEmpty()
        && (haves.isEmpty() || wants.size() == peeledWants.size())
        && !request.filter.dependsOnDepth()) {
      long maxStepCount =
          Math.max(
              MIN_INDEXED_COMMIT_COUNT, reader.countStoredObjects() / INDEXED_OBJECTS_PER_COMMIT);
      commits = walk.selectCommits(haves.isEmpty() ? 0 : maxStepCount);
      PackResponse.Content content = commits == null ? planFromIndex(wants, haves) : null;
      if (content != null) {
        return content;
      }
    }
    if (haves.isEmpty() && !wants.isEmpty() && !request.changesDepth()) {
      reader.getMemory().expectBytes(reader.countStoredObjects() * CLONE_BYTES_PER_OBJECT);
    }
    if (commits == null) {
      commits = Objects.requireNonNull(walk.selectCommits(Long.MAX_VALUE));
    }
    Set<Node> bases = findClientParents(commits, shallowCommits);
    if (!shallowCommits.isEmpty() && !commits.isEmpty()) {
      bases.addAll(haves.subList(0, Math.min(haves.size(), MAX_SHALLOW_BASE_COUNT)));
    }
    if (!bases.isEmpty() && commits.size() <= MAX_COMPARED_COMMIT_COUNT) {
      PackResponse.Content content =
          planByWalk(commits, bases, wantedIds, /* comparesPaths= */ true);
      // A larger pack may consist of copies from unchanged directories.
      if (content.plan().getStoredBytes()
          <= SENT_BYTES_PER_MARK * Math.max(1024, reader.countStoredObjects())) {
        return content;
      }
    }
    return planByWalk(commits, bases, wantedIds, /* comparesPaths= */ false);
  }

  /** Returns null if there is no index, or it would not shorten the walk. */
  private PackResponse.@Nullable Content planFromIndex(List<Node> wants, List<Node> haves)
      throws IOException {
    Ref head = state.refs().findRef(state.headTarget());
    ReachabilityLookup index =
        haves.isEmpty() && head != null && wants.contains(head.getId())
            ? reachability.updateIndex(head.getId(), reader, keepalive::sendIfDue)
            : reachability.findIndex(reader);
    if (index == null) {
      return null;
    }
    IndexedHistory client =
        IndexedHistory.resolve(haves, index, graph, MAX_UNINDEXED_CLIENT_COMMIT_COUNT, keepalive);
    if (client == null) {
      return null;
    }
    List<Node> tips = new ArrayList<>(wants);
    tips.addAll(haves);
    IndexedHistory all =
        Objects.requireNonNull(
            IndexedHistory.resolve(tips, index, graph, Integer.MAX_VALUE, keepalive));
    ObjectSelection selection = new ObjectSelection(request, reader);
    selection.excludeGenerations(index, client.generation());
    for (Node commit : client.otherCommits()) {
      keepalive.sendIfDue();
      selection.excludeCommit(commit);
    }
    selection.addGenerations(all.generation());
    addRequestedObjects(selection);
    Set<Node> clientCommits = new HashSet<>(client.otherCommits());
    for (Node commit : all.otherCommits()) {
      keepalive.sendIfDue();
      if (!clientCommits.contains(commit)) {
        selection.addCommit(commit, /* requested= */ false);
      }
    }
    for (Node commit : wants) {
      selection.addCommitUnlessExcluded(commit);
    }
    return finishSelection(selection);
  }

  private PackResponse.Content planByWalk(
      List<Node> commits, Set<Node> bases, Set<ObjectId> wantedIds, boolean comparesPaths)
      throws IOException {
    ObjectSelection selection = new ObjectSelection(request, reader);
    addRequestedObjects(selection);
    if (comparesPaths) {
      selection.excludeChangedPaths(bases, commits.reversed());
    } else {
      for (Node base : bases) {
        keepalive.sendIfDue();
        selection.excludeContent(base);
      }
    }
    for (Node commit : commits) {
      keepalive.sendIfDue();
      selection.addCommit(commit, wantedIds.contains(commit));
    }
    return finishSelection(selection);
  }

  private void addRequestedObjects(ObjectSelection selection) throws IOException {
    for (ObjectId want : request.wants) {
      selection.addRequestedObject(want);
    }
  }

  private PackResponse.Content finishSelection(ObjectSelection selection) throws IOException {
    if (request.hasOption("include-tag")) {
      selection.addFollowingTags(state.refs());
    }
    return selection.createContent();
  }

  private Set<Node> findClientParents(List<Node> commits, Set<ObjectId> shallowCommits)
      throws IOException {
    Set<Node> parents = new LinkedHashSet<>();
    for (Node commit : commits) {
      if (!shallowCommits.contains(commit)) {
        graph.getParents(commit).stream().filter(parent -> parent.clientHas).forEach(parents::add);
      }
    }
    return parents;
  }
}
