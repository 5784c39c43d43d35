package dev.mover.cli.cluster;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.mover.runtime.config.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Builds the process of a local node from this JVM's installation and class path, unless the {@code
 * mover.node*} system properties name another build.
 */
final class NodeCommandLine {
  private static final String MAIN_CLASS = "dev.mover.cli.Main";
  private static final String OPTIONS_VARIABLE = "MOVER_NODE_JAVA_OPTIONS";

  // Many nodes share the host, so none sizes its heap or its thread pools by the whole machine.
  private static final List<String> DEFAULT_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:ParallelGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()),
          // One marking thread falls behind large requests, which ends in full collections.
          "-XX:ConcGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()),
          // The SHA instructions are used only after the optimizing compiler has compiled these.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.*::implCompress*,0.01",
          "-XX:+PerfDisableSharedMem");

  private NodeCommandLine() {}

  static ProcessBuilder createProcessBuilder(
      NodeRole role,
      Path configFile,
      Path temporaryDirectory,
      HeapSizing heapSizing,
      LaunchOptions options)
      throws IOException {
    // A new session detaches the node from the terminal and its signals; setsid keeps the pid.
    List<String> command =
        new ArrayList<>(
            List.of("setsid", Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(DEFAULT_OPTIONS);
    command.addAll(readCompilerOptions());
    List<String> userOptions =
        new ArrayList<>(
            Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault(OPTIONS_VARIABLE, "")));
    userOptions.addAll(options.jvmOptions());

    command.addAll(heapSizing.getJvmOptions(role, userOptions));
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.add(
        "-Djava.library.path="
            + System.getProperty("mover.nodeLibraryPath", System.getProperty("java.library.path")));
    Optional.ofNullable(System.getProperty("mover.nodeStartupCache"))
        .ifPresent(file -> command.add("-XX:AOTCache=" + file));
    command.addAll(userOptions);
    command.addAll(List.of(MAIN_CLASS, "node", "run", "--config", configFile.toString()));

    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().remove("MOVER_TOKEN");
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    // The JVM encodes file names, and therefore ref names, in the charset of the locale.
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    builder.environment().putAll(options.environment());
    return builder;
  }

  private static List<String> readCompilerOptions() throws IOException {
    return Resources.readLines(
            Resources.getResource(NodeCommandLine.class, "compiler.options"),
            StandardCharsets.UTF_8)
        .stream()
        .filter(line -> line.startsWith("-"))
        .toList();
  }

  private static String getAbsoluteClassPath() {
    return Splitter.on(File.pathSeparatorChar)
        .omitEmptyStrings()
        .splitToStream(
            System.getProperty("mover.nodeClassPath", System.getProperty("java.class.path")))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
