package dev.mover.cli.cluster;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import dev.mover.runtime.NodeRole;
import java.io.File;
import java.lang.management.ManagementFactory;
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
  private static final int HOST_MEMORY_PER_STORAGE_HEAP = 36;

  // Many nodes share the host, so none sizes its heap or its thread pools by the whole machine.
  private static final List<String> DEFAULT_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:ParallelGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()),
          "-XX:CICompilerCount=3",
          // Every node compiles the same code; less inlining cuts that cost to a third.
          "-XX:MaxInlineLevel=4",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=500",
          // The SHA instructions are used only after the optimizing compiler has compiled these.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,sun.security.provider.*::implCompress*,0.01",
          "-XX:+PerfDisableSharedMem");

  /**
   * For the roles on the request path. The first access to a page costs a virtual machine more than
   * a request does, and the young generation moves to new pages whenever G1 resizes it or the heap.
   * Unused parts of the initial heap are not resident. Most objects that survive one collection are
   * unflushed pushes, so they are promoted at once instead of being copied again.
   */
  private static final List<String> SERVING_HEAP_OPTIONS =
      List.of("-Xmn64m", "-XX:MaxTenuringThreshold=0", "-XX:+UseTransparentHugePages");

  private NodeCommandLine() {}

  static ProcessBuilder createProcessBuilder(
      NodeRole role, Path configFile, Path temporaryDirectory, LaunchOptions options) {
    // A new session detaches the node from the terminal and its signals; setsid keeps the pid.
    List<String> command =
        new ArrayList<>(
            List.of("setsid", Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(DEFAULT_OPTIONS);
    List<String> userOptions =
        new ArrayList<>(
            Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault(OPTIONS_VARIABLE, "")));
    userOptions.addAll(options.jvmOptions());

    boolean hasHeapOption = userOptions.stream().anyMatch(option -> option.startsWith("-Xm"));
    if (!hasHeapOption && (role == NodeRole.STORAGE || role == NodeRole.GATEWAY)) {
      command.addAll(SERVING_HEAP_OPTIONS);
      command.add(role == NodeRole.STORAGE ? "-Xms1g" : "-Xms256m");
    } else {
      command.add("-Xms64m");
    }
    command.add("-Xmx" + getMaxHeapSize(role));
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

  private static String getMaxHeapSize(NodeRole role) {
    return switch (role) {
      case COORDINATOR -> "1g";
      case DIRECTORY -> "2g";
      case GATEWAY -> "3g";
      case STORAGE -> computeStorageHeapGibibytes() + "g";
    };
  }

  /** Under load G1 grows to its limit, and a dozen storage nodes share the host's memory. */
  private static int computeStorageHeapGibibytes() {
    long hostBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp((hostBytes >> 30) / HOST_MEMORY_PER_STORAGE_HEAP, 1, 3);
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
