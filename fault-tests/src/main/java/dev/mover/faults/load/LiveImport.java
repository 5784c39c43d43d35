package dev.mover.faults.load;

import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.injection.FaultCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@code mover repo import} processes of one source. Only {@link #close} is thread-safe. */
final class LiveImport implements Closeable {
  private final ClientContext context;
  private final Resource destination;
  private final Path directory;
  private final ImportSource source;
  private volatile @Nullable Process follower;

  LiveImport(ClientContext context, Resource destination, Path directory) throws IOException {
    this.context = context;
    this.destination = destination;
    this.directory = directory;
    this.source = new ImportSource(context.forkContext(), destination, directory);
  }

  Resource getDestination() {
    return destination;
  }

  ImportSource getSource() {
    return source;
  }

  /** Starts {@code --follow} unless it is running. It exits if its gateway is down at its start. */
  void startFollower() throws IOException {
    Process process = follower;
    if (process == null || !process.isAlive()) {
      follower = startImport("follow.log", "--follow", "--interval=200ms");
    }
  }

  /** Runs {@code --finalize}, and kills it after {@code timeout}. Throws unless it succeeds. */
  void finalizeSource(Duration timeout) throws IOException {
    long startMicros = context.history().getTimeMicros();
    Process process = startImport("finalize.log", "--finalize", "--block-timeout=5s");
    process.onExit().completeOnTimeout(process, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    killProcess(process);
    int exitStatus = process.exitValue();
    String detail = "exit status " + exitStatus + "; see " + directory.resolve("finalize.log");
    context
        .history()
        .recordCall(
            startMicros,
            destination.getHistoryKey(),
            "",
            new Operation.FinalizeImport(),
            exitStatus == 0 ? Outcome.OK : Outcome.UNKNOWN,
            detail);
    if (exitStatus != 0) {
      throw new IOException("--finalize of " + destination.name() + " failed with " + detail);
    }
    source.acknowledgePushes();
  }

  /** Kills the follower. */
  @Override
  public void close() {
    Process process = follower;
    if (process != null) {
      killProcess(process);
    }
  }

  /** For a process that has exited, {@code onExit} would wait for the next one with its pid. */
  private static void killProcess(Process process) {
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private Process startImport(String logName, String... options) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(FaultCluster.SHORT_LIVED_JVM_OPTIONS);
    command.addAll(
        List.of(
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            "dev.mover.cli.Main",
            "repo",
            "import",
            source.getGitDirectory().toString(),
            "--name=" + destination.name(),
            "--state-dir=" + directory.resolve("state")));
    command.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(logName).toFile()));
    Gateway gateway = context.selectGateway();
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("MOVER_"));
    environment.put("MOVER_URL", gateway.api().getGatewayUrl().toString());
    environment.put("MOVER_TOKEN", gateway.api().getToken());
    context
        .getTrust()
        .findCaFile()
        .ifPresent(file -> environment.put("MOVER_CA_FILE", file.toString()));
    return builder.start();
  }
}
