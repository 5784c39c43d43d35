package dev.mover.faults.load;

import dev.mover.bench.client.GitCommand;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An outside repository that receives pushes from stock git while it is imported. The history has
 * each push as a write to the destination: UNKNOWN when the source accepts it, because an import
 * may skip it, and OK once the source is finalized. Thread-safe.
 */
final class ImportSource {
  static final String REF = "refs/heads/imported";
  private static final String TEMPORARY_REF_PREFIX = "refs/heads/imported-topic/";

  private record AcceptedWrite(long startMicros, RefWrite write) {}

  private final ClientContext context;
  private final Resource destination;
  private final Path gitDirectory;
  private final Path clientDirectory;
  private final GitCommand git;
  private final String treeId;
  private final Map<String, AcceptedWrite> lastWrites = new HashMap<>();
  private String commitId = Operation.ABSENT_REF;
  private @Nullable RefWrite temporaryRefCreation;

  ImportSource(ClientContext context, Resource destination, Path directory) throws IOException {
    this.context = context;
    this.destination = destination;
    this.gitDirectory = Files.createDirectories(directory.resolve("source.git"));
    this.clientDirectory = Files.createDirectories(directory.resolve("client.git"));
    this.git = context.selectGateway().stockGit();
    for (Path repository : List.of(gitDirectory, clientDirectory)) {
      git.run(repository, "init", "--quiet", "--bare", "--initial-branch=imported");
    }
    this.treeId = git.run(clientDirectory, "hash-object", "-w", "-t", "tree", "/dev/null");
    pushCommit();
  }

  Path getGitDirectory() {
    return gitDirectory;
  }

  /** Advances or rewrites {@link #REF}, and sometimes creates or deletes another branch. */
  synchronized void pushCommit() throws IOException {
    List<RefWrite> writes = createWrites();
    List<String> arguments =
        new ArrayList<>(List.of("push", "--atomic", "--force", gitDirectory.toString()));
    for (RefWrite write : writes) {
      String source = write.newId().equals(Operation.ABSENT_REF) ? "" : write.newId();
      arguments.add(source + ":" + write.ref());
    }
    long startMicros = context.history().getTimeMicros();
    try {
      git.run(clientDirectory, arguments.toArray(String[]::new));
    } catch (IOException e) {
      writes.forEach(write -> recordWrite(startMicros, write, Outcome.REFUSED, e.toString()));
      return;
    }
    commitId = writes.getFirst().newId();
    for (RefWrite write : writes) {
      recordWrite(startMicros, write, Outcome.UNKNOWN, "accepted by the source");
      lastWrites.put(write.ref(), new AcceptedWrite(startMicros, write));
      if (!write.ref().equals(REF)) {
        temporaryRefCreation = write.newId().equals(Operation.ABSENT_REF) ? null : write;
      }
    }
  }

  /**
   * Records that the destination holds every accepted push. That includes one more push, if the
   * finalized source fails to refuse it.
   */
  synchronized void acknowledgePushes() throws IOException {
    pushCommit();
    lastWrites
        .values()
        .forEach(last -> recordWrite(last.startMicros(), last.write(), Outcome.OK, "finalized"));
  }

  private List<RefWrite> createWrites() throws IOException {
    boolean exists = !commitId.equals(Operation.ABSENT_REF);
    boolean force = exists && context.random().nextInt(4) == 0;
    List<String> arguments =
        new ArrayList<>(List.of("commit-tree", treeId, "-m", UUID.randomUUID().toString()));
    if (exists && !force) {
      arguments.addAll(List.of("-p", commitId));
    }
    String newId = git.run(clientDirectory, arguments.toArray(String[]::new));
    RefWrite write = new RefWrite(REF, commitId, newId, force, Map.of());
    if (context.random().nextInt(4) > 0) {
      return List.of(write);
    }
    RefWrite creation = temporaryRefCreation;
    return List.of(
        write,
        creation == null
            ? new RefWrite(
                TEMPORARY_REF_PREFIX + newId, Operation.ABSENT_REF, newId, false, Map.of())
            : new RefWrite(
                creation.ref(), creation.newId(), Operation.ABSENT_REF, false, Map.of()));
  }

  private void recordWrite(long startMicros, RefWrite write, Outcome outcome, String detail) {
    context
        .history()
        .recordCall(startMicros, destination.getHistoryKey(), "", write, outcome, detail);
  }
}
