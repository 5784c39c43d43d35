package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.cli.api.RequestFields;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.history.Violation;
import dev.mover.faults.history.Violation.Promise;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Makes commits unreachable and prunes them at once. Half of the prunes race a push that builds on
 * such a commit: it may be refused, but if it is acknowledged its history must be whole. The other
 * commits must stay erased. For one thread.
 */
final class PruneClient implements ResourceClient {
  private static final String GC_PATH = "/repositories/gc";
  private static final int COMMIT_BYTES = 2048;
  private static final Duration MAX_RACE_DELAY = Duration.ofMillis(60);

  private final ClientContext context;
  private final Resource resource;
  private final Consumer<Violation> violations;
  private final Map<String, ObjectId> acknowledgedRefs = new TreeMap<>();
  private final List<ObjectId> erasedCommits = new ArrayList<>();
  private final AtomicLong prunedVersion = new AtomicLong();

  PruneClient(ClientContext context, Resource resource, Consumer<Violation> violations) {
    this.context = context;
    this.resource = resource;
    this.violations = violations;
  }

  /** Repacks {@code resource}, or prunes what no client of the run can have seen. */
  static void repackRepository(ClientContext context, Resource resource) throws IOException {
    requestRepack(context, resource, context.random().nextBoolean() ? null : Duration.ofDays(7));
  }

  @Override
  public Resource getResource() {
    return resource;
  }

  @Override
  public void writeData() throws IOException {
    String scratchRef = "refs/heads/scratch/" + UUID.randomUUID();
    CommitPack garbage = createCommit(ObjectId.zeroId());
    pushRef(new RefCommand(scratchRef, ObjectId.zeroId(), garbage.commitId()), garbage.pack());
    pushRef(new RefCommand(scratchRef, garbage.commitId(), ObjectId.zeroId()), ByteString.EMPTY);
    if (context.random().nextBoolean()) {
      pruneRepository(context);
      erasedCommits.add(garbage.commitId());
    } else {
      ClientContext pruneContext = context.forkContext();
      ParallelTasks.runAllCalls(
          List.of(true, false),
          2,
          prunes -> {
            if (prunes) {
              pruneRepository(pruneContext);
            } else {
              pushChild(garbage.commitId());
            }
          });
    }
    readData();
  }

  @Override
  public void readData() throws IOException {
    if (!acknowledgedRefs.isEmpty()) {
      ObjectId commit = context.selectItem(List.copyOf(acknowledgedRefs.values()));
      if (!tryFetch(commit)) {
        reportViolation(Promise.DURABLE_WRITES, "a prune dropped the pushed commit", commit);
      }
    }
    if (!erasedCommits.isEmpty()) {
      for (ObjectId commit : List.of(erasedCommits.getLast(), context.selectItem(erasedCommits))) {
        if (tryFetch(commit)) {
          reportViolation(Promise.ERASED_OBJECTS, "a client fetched the pruned commit", commit);
        }
      }
    }
  }

  @Override
  public void disableLargeWrites() {}

  @Override
  public String readFinalContent(Path scratchDirectory) throws IOException {
    Gateway gateway = context.selectGateway();
    JsonNode status =
        gateway.api().get(GC_PATH, Map.of("id", resource.id(), "version", prunedVersion.get()));
    if (!status.path("complete").asBoolean()) {
      throw new IOException("a replica has not deleted its replaced packs: " + status);
    }
    Path clone = scratchDirectory.resolve(resource.id());
    try {
      String url = gateway.stockGit().getRepositoryUrl(resource.name());
      gateway
          .stockGit()
          .run(scratchDirectory, "clone", "--quiet", "--mirror", url, clone.toString());
      String content = readReplica(clone, scratchDirectory);
      acknowledgedRefs.forEach(
          (ref, commit) -> {
            if (!content.contains(ref + " " + commit.name())) {
              reportViolation(Promise.DURABLE_WRITES, "a clone lacks the pushed commit", commit);
            }
          });
      return content;
    } finally {
      DurableFiles.deleteRecursively(clone);
    }
  }

  @Override
  public String readReplica(Path replicaPath, Path scratchDirectory) throws IOException {
    String content =
        new RepositoryClient(context, resource).readReplica(replicaPath, scratchDirectory);
    String objects =
        context
            .selectGateway()
            .stockGit()
            .run(
                scratchDirectory,
                "--git-dir=" + replicaPath,
                "cat-file",
                "--batch-all-objects",
                "--batch-check");
    erasedCommits.stream()
        .filter(commit -> objects.contains(commit.name()))
        .forEach(
            commit ->
                reportViolation(
                    Promise.ERASED_OBJECTS, replicaPath + " has the pruned commit", commit));
    return content;
  }

  @Override
  public void close() {}

  @CanIgnoreReturnValue
  private static JsonNode requestRepack(
      ClientContext context, Resource resource, @Nullable Duration pruneAge) throws IOException {
    return context.postRequest(
        resource.getHistoryKey(),
        GC_PATH,
        new RequestFields()
            .add("name", resource.name())
            .add("pruneMillis", pruneAge == null ? null : pruneAge.toMillis())
            .toMap(),
        _ -> new Operation.Repack(pruneAge == null ? -1 : pruneAge.toMillis()));
  }

  private void pruneRepository(ClientContext threadContext) throws IOException {
    prunedVersion.set(
        requestRepack(threadContext, resource, Duration.ZERO).path("version").asLong());
  }

  private void pushChild(ObjectId parent) throws IOException {
    String ref = "refs/heads/kept/" + UUID.randomUUID();
    CommitPack child = createCommit(parent);
    context.sleepUpTo(MAX_RACE_DELAY);
    pushRef(new RefCommand(ref, ObjectId.zeroId(), child.commitId()), child.pack());
    acknowledgedRefs.put(ref, child.commitId());
  }

  private void pushRef(RefCommand command, ByteString pack) throws IOException {
    Map<String, String> rejections =
        context
            .selectGateway()
            .git()
            .push(resource.name(), List.of(command), new SmartHttpClient.BufferedPack(pack), false);
    if (!rejections.isEmpty()) {
      throw new IOException("the push was rejected: " + rejections);
    }
  }

  /** Returns false if the repository lacks {@code commit}. */
  private boolean tryFetch(ObjectId commit) throws IOException {
    try {
      context.selectGateway().git().fetch(resource.name(), commit, ObjectId.zeroId());
      return true;
    } catch (IOException e) {
      if (RepositoryClient.classifyFetchFailure(e) == Outcome.REFUSED) {
        return false;
      }
      throw e;
    }
  }

  private CommitPack createCommit(ObjectId parent) throws IOException {
    byte[] content = new byte[COMMIT_BYTES];
    context.random().nextBytes(content);
    return CommitPack.create(parent, ObjectId.zeroId(), content, UUID.randomUUID().toString());
  }

  private void reportViolation(Promise promise, String finding, ObjectId commit) {
    violations.accept(
        new Violation(promise, "%s: %s %s".formatted(resource.name(), finding, commit.name())));
  }
}
