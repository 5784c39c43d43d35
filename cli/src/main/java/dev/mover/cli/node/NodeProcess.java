package dev.mover.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.JGitEnvironment;
import dev.mover.runtime.HeapPrefaulter;
import dev.mover.runtime.concurrent.TimeSlices;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Fatal;
import dev.mover.runtime.failure.ThreadFailures;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.SystemError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Dedicates this process to one node. */
public final class NodeProcess {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(28);

  private NodeProcess() {}

  /** Returns the time after SIGTERM at which the node gives up closing and halts. */
  public static Duration getShutdownTimeout(NodeConfig config) {
    Settings settings = config.settings();
    return SHUTDOWN_TIMEOUT.plus(
        switch (config.role()) {
          case GATEWAY ->
              settings
                  .get(Settings.GATEWAY_SHUTDOWN_DELAY)
                  .plus(settings.get(Settings.GATEWAY_SHUTDOWN_TIMEOUT));
          case STORAGE -> settings.get(Settings.STORAGE_SHUTDOWN_TIMEOUT);
          case DIRECTORY, COORDINATOR -> Duration.ZERO;
        });
  }

  /**
   * Runs the node until SIGTERM or SIGINT, then closes it and exits, with status 0 if that
   * succeeded.
   */
  public static void runUntilSignal(NodeConfig config) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        ThreadFailures.createHandler(
            (message, cause) -> {
              throw Fatal.halt(message, cause);
            }));
    DurableFiles.enableHaltOnSyncFailure();
    SystemError.preloadClasses();
    JGitEnvironment.isolateConfiguration();
    if (config.role() == NodeRole.STORAGE || config.role() == NodeRole.GATEWAY) {
      TimeSlices.shortenAllSlices();
    }
    String trainedClasses = System.getProperty("mover.trainedClasses");
    if (trainedClasses != null) {
      TrainedClasses.initializeClasses(Path.of(trainedClasses), config.role());
    }
    RunningNode node = RunningNode.start(config);
    HeapPrefaulter.start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> closeAndExit(node, getShutdownTimeout(config)), "shutdown"));
    Thread.currentThread().join();
  }

  private static void closeAndExit(RunningNode node, Duration timeout) {
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              node.close();
              return true;
            });
    Thread.ofPlatform().name("close").start(closing);
    try {
      Uninterruptibles.getUninterruptibly(closing, timeout);
    } catch (ExecutionException | TimeoutException e) {
      throw Fatal.halt("shutdown did not complete; the next start recovers as after a crash", e);
    }
    // The JVM would otherwise exit with 128 plus the signal number.
    Runtime.getRuntime().halt(0);
  }
}
