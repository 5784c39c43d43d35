package dev.mover.git.fetch;

import com.google.common.collect.ImmutableList;
import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * How a fetch changes the boundary of a shallow clone.
 *
 * @param shallow commits whose parents the client will lack, apart from those it already knows of
 * @param unshallow shallow commits of the client whose parents it will receive
 */
record ShallowUpdate(List<Node> shallow, List<Node> unshallow) {
  private static final long INFINITE_DEPTH = Integer.MAX_VALUE;
  private static final ImmutableList<String> REF_PREFIXES =
      ImmutableList.of("", "refs/", "refs/tags/", "refs/heads/", "refs/remotes/");

  static ShallowUpdate compute(
      FetchRequest request,
      List<Node> wants,
      CommitGraph graph,
      RefState state,
      ObjectReader reader)
      throws IOException {
    if (!request.changesDepth()) {
      return new ShallowUpdate(List.of(), List.of());
    }
    if (request.depth == 0) {
      List<ObjectId> excluded = new ArrayList<>();
      for (String name : request.excludedRefs) {
        excluded.add(reader.peelTags(resolveRef(name, state)));
      }
      return limitByRevisions(request, wants, graph.findCommits(excluded), graph);
    }
    if (request.sinceSeconds >= 0 || !request.excludedRefs.isEmpty()) {
      throw new FetchRefusedException("deepen cannot be combined with deepen-since or deepen-not");
    }
    if (request.depth >= INFINITE_DEPTH) {
      return new ShallowUpdate(List.of(), graph.findCommits(request.clientShallows));
    }
    if (!request.hasOption("deepen-relative")) {
      return limitByDepth(request, wants, request.depth, graph);
    }
    // As in git, this also moves the boundary of branches that the wants do not reach.
    return limitByDepth(
        request, graph.findCommits(request.clientShallows), request.depth + 1, graph);
  }

  /** Git sends these lines without a line feed, and libgit2 accepts no other form. */
  void writeTo(PacketOutput output) throws IOException {
    for (Node commit : shallow) {
      output.writeLineWithoutLineFeed("shallow " + commit.name());
    }
    for (Node commit : unshallow) {
      output.writeLineWithoutLineFeed("unshallow " + commit.name());
    }
  }

  private static ShallowUpdate limitByDepth(
      FetchRequest request, Collection<Node> roots, long depth, CommitGraph graph)
      throws IOException {
    Set<Node> included = new LinkedHashSet<>(roots);
    Set<Node> level = new LinkedHashSet<>(roots);
    for (long levelDepth = 1; levelDepth < depth && !level.isEmpty(); levelDepth++) {
      Set<Node> nextLevel = new LinkedHashSet<>();
      for (Node commit : level) {
        for (ObjectId parentId : commit.parents) {
          Node parent = graph.getCommit(parentId);
          if (included.add(parent)) {
            nextLevel.add(parent);
          }
        }
      }
      level = nextLevel;
    }
    return compareWithClient(request, included, level);
  }

  private static ShallowUpdate limitByRevisions(
      FetchRequest request, List<Node> wants, List<Node> excludedTips, CommitGraph graph)
      throws IOException {
    Predicate<Node> recent = commit -> commit.timeSeconds >= request.sinceSeconds;
    Set<Node> excluded = graph.collectReachable(excludedTips, recent, Set.of());
    Set<Node> included =
        graph.collectReachable(wants, recent.and(commit -> !excluded.contains(commit)), Set.of());
    if (included.isEmpty()) {
      throw new FetchRefusedException("no commits selected for shallow requests");
    }
    Set<Node> boundary = new LinkedHashSet<>(included);
    boundary.removeIf(commit -> included.containsAll(commit.parents));
    // A shallow merge hides all of its parents. A client that recorded a hidden commit as shallow
    // would lack it, and fail the fetch that deepens it.
    Set<Node> visible = graph.collectReachable(wants, included::contains, Set.copyOf(boundary));
    boundary.retainAll(visible);
    return compareWithClient(request, visible, boundary);
  }

  private static ShallowUpdate compareWithClient(
      FetchRequest request, Set<Node> included, Set<Node> boundary) {
    Predicate<Node> shallowInClient = request.clientShallows::contains;
    return new ShallowUpdate(
        boundary.stream().filter(shallowInClient.negate()).toList(),
        included.stream().filter(shallowInClient.and(node -> !boundary.contains(node))).toList());
  }

  private static ObjectId resolveRef(String name, RefState state) throws FetchRefusedException {
    List<Ref> matches =
        REF_PREFIXES.stream()
            .map(prefix -> prefix + name)
            .map(fullName -> fullName.equals(Constants.HEAD) ? state.headTarget() : fullName)
            .map(state.refs()::findRef)
            .filter(Objects::nonNull)
            .toList();
    if (matches.size() != 1) {
      throw new FetchRefusedException(
          "deepen-not '" + name + "' matches " + matches.size() + " refs; expected 1");
    }
    return matches.getFirst().getId();
  }
}
