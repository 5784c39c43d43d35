package dev.mover.faults.load;

import dev.mover.bench.client.GitCommand;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.injection.FaultCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Changes a local repository, and repeats {@code mover repo import} until it has mirrored that
 * change. The history has each change as an atomic push that begins with the first attempt.
 */
final class ImportClient {
  private static final String REF = "refs/heads/imported";
  private static final String LINKED_REF = "refs/heads/imported-topic";

  private final ClientContext context;
  private final Resource resource;
  private final Path directory;
  private final Path source;
  private final GitCommand git;
  private String commitId = Operation.ABSENT_REF;
  private @Nullable RefWrite pendingWrite;
  private long startMicros;

  ImportClient(ClientContext context, Resource resource, Path directory) throws IOException {
    this.context = context;
    this.resource = resource;
    this.directory = directory;
    this.source = Files.createDirectories(directory.resolve("source.git"));
    this.git = context.selectGateway().stockGit();
    git.run(source, "init", "--quiet", "--bare", "--initial-branch=imported");
  }

  void runStep() throws IOException {
    if (pendingWrite == null) {
      startMicros = context.history().getTimeMicros();
      pendingWrite = changeSource();
    }
    importPendingChange();
  }

  void importPendingChange() throws IOException {
    RefWrite write = pendingWrite;
    if (write == null) {
      return;
    }
    Path outputFile = directory.resolve("output.txt");
    boolean succeeded =
        createImportProcess()
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .onExit()
                .join()
                .exitValue()
            == 0;
    String output = Files.readString(outputFile);
    context
        .history()
        .recordCall(
            startMicros,
            resource.getHistoryKey(),
            "",
            write,
            succeeded ? Outcome.OK : Outcome.UNKNOWN,
            output);
    if (!succeeded) {
      throw new IOException("the import of " + resource.name() + " failed: " + output);
    }
    pendingWrite = null;
  }

  /** Advances or rewrites one branch, and updates or deletes another. */
  private RefWrite changeSource() throws IOException {
    boolean exists = !commitId.equals(Operation.ABSENT_REF);
    boolean force = exists && context.random().nextInt(4) == 0;
    String treeId = git.run(source, "hash-object", "-w", "-t", "tree", "/dev/null");
    List<String> arguments =
        new ArrayList<>(List.of("commit-tree", treeId, "-m", UUID.randomUUID().toString()));
    if (exists && !force) {
      arguments.addAll(List.of("-p", commitId));
    }
    String oldId = commitId;
    commitId = git.run(source, arguments.toArray(String[]::new));
    String linkedId = context.random().nextBoolean() ? commitId : Operation.ABSENT_REF;
    git.run(source, "update-ref", REF, commitId);
    git.run(source, "update-ref", LINKED_REF, linkedId);
    return new RefWrite(REF, oldId, commitId, force, Map.of(LINKED_REF, linkedId));
  }

  private ProcessBuilder createImportProcess() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(FaultCluster.SHORT_LIVED_JVM_OPTIONS);
    command.addAll(
        List.of(
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            "dev.mover.cli.Main"));
    command.addAll(
        List.of(
            "repo",
            "import",
            source.toString(),
            "--name=" + resource.name(),
            "--state-dir=" + directory.resolve("state")));
    ProcessBuilder builder = new ProcessBuilder(command);
    Gateway gateway = context.selectGateway();
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("MOVER_"));
    environment.put("MOVER_URL", gateway.api().getGatewayUrl().toString());
    environment.put("MOVER_TOKEN", gateway.api().getToken());
    context
        .getTrust()
        .findCaFile()
        .ifPresent(file -> environment.put("MOVER_CA_FILE", file.toString()));
    return builder;
  }
}
