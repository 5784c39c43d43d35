package dev.mover.cli;

import dev.mover.runtime.concurrent.CarrierWatchdog;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** The entry point of every command, {@code node run} included. */
public final class Main {
  private static final int MIN_CARRIER_THREADS = 16;

  private Main() {}

  public static void main(String[] arguments) {
    configureProcess();
    CarrierWatchdog.start();
    System.exit(
        MoverCommand.execute(
            new PrintWriter(System.out, false, StandardCharsets.UTF_8),
            new PrintWriter(System.err, true, StandardCharsets.UTF_8),
            arguments));
  }

  static void configureProcess() {
    // File I/O and pack processing occupy carrier threads, so a small host needs more than its
    // cores.
    System.getProperties()
        .putIfAbsent(
            "jdk.virtualThreadScheduler.parallelism",
            Integer.toString(
                Math.max(MIN_CARRIER_THREADS, Runtime.getRuntime().availableProcessors())));
    // Mode 1 polls sockets on platform threads. The default adds a virtual thread to each wake-up.
    System.getProperties().putIfAbsent("jdk.pollerMode", "1");
    // Registering converters that no option uses delays every command.
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    // The search for Groovy's classes opens every jar.
    System.setProperty("picocli.disable.closures", "true");
  }
}
