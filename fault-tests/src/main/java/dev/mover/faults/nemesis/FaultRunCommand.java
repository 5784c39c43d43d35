package dev.mover.faults.nemesis;

import com.google.common.base.Ascii;
import dev.mover.cli.Converters;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.load.LoadSpec;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/fault-run}. */
@Command(
    name = "fault-run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Checks every guarantee under load and random faults. Exits with 1 on a violation.")
public final class FaultRunCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 20;
  private static final int MAX_PRINTED_CHARACTERS = 1500;

  @Option(
      names = "--seed",
      description = "Seed of the first run. Odd seeds truncate the logs early.")
  long firstSeed = 1;

  @Option(
      names = "--runs",
      converter = Converters.CountConverter.class,
      description = "Number of runs, with consecutive seeds.")
  int runCount = 1;

  @Option(
      names = "--duration",
      defaultValue = "90s",
      converter = Converters.DurationConverter.class,
      description = "Time under load of each run.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--think-time",
      defaultValue = "100ms",
      converter = Converters.DurationConverter.class,
      description = "Longest delay between two writes of a client.")
  Duration thinkTime = Duration.ZERO;

  @Option(
      names = "--cold-resources",
      converter = Converters.CountConverter.class,
      description = "Number of additional small resources, which only drains move.")
  int coldResourceCount;

  @Option(
      names = "--cold-resources-per-client",
      converter = Converters.CountConverter.class,
      description =
          "Number of those resources that share a client. Fewer give more writes per second.")
  int coldResourcesPerClient = 50;

  @Option(names = "--imports", description = "Number of live imports at a time.")
  int importCount = 1;

  @Option(
      names = "--output-directory",
      description = "Receives a subdirectory with each run's history, report and node logs.")
  Path outputDirectory = Path.of("target", "fault-runs");

  @Option(names = "--faults", split = ",", description = "Faults with which a round begins.")
  Set<FaultKind> faultKinds = EnumSet.allOf(FaultKind.class);

  @Option(
      names = "--cutover-resources",
      converter = Converters.CountConverter.class,
      description = "Number of additional busy resources whose cutovers are paused and stalled.")
  int cutoverResourceCount = 6;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  Map<String, String> settings = new HashMap<>();

  @Option(names = "--tls", description = "Require TLS on every listener of the local cluster.")
  boolean tls;

  private final Set<String> haltedFailpoints = ConcurrentHashMap.newKeySet();

  @ArgGroup(exclusive = false)
  @Nullable RemoteCluster remote;

  static final class RemoteCluster {
    @Option(
        names = "--url",
        required = true,
        split = ",",
        description =
            "Gateways of a disposable cluster with both retentions at 0. The run drains its namespaces and injects no faults.")
    List<String> urls = new ArrayList<>();

    @Option(
        names = "--token-file",
        required = true,
        description = "File with an admin token of that cluster.")
    Path tokenFile = Path.of("");

    @Option(names = "--ca-file", description = "CA certificate of that cluster, if it uses TLS.")
    @Nullable Path caFile;

    @Option(
        names = "--load-marker",
        description =
            "A file that exists while the clients run, and so while faults may be injected.")
    @Nullable Path loadMarker;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultRunCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    boolean passed = true;
    for (int index = 0; index < runCount; index++) {
      passed &= runSeed(firstSeed + index);
    }
    return passed ? 0 : 1;
  }

  private boolean runSeed(long seed) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(outputDirectory), "seed-" + seed + "-");
    System.out.println("seed " + seed + ": writing to " + directory);
    FaultRun run =
        new FaultRun(
            directory,
            seed,
            duration,
            new LoadSpec(thinkTime, coldResourceCount, coldResourcesPerClient, importCount));
    RunReport report =
        remote == null
            ? run.runLocally(
                new FaultSpec(faultKinds, cutoverResourceCount, settings, haltedFailpoints, tls))
            : run.runRemotely(
                remote.urls.stream().map(ApiClient::parseGatewayUrl).toList(),
                Files.readString(remote.tokenFile).strip(),
                remote.caFile == null ? TlsTrust.SYSTEM : TlsTrust.fromCaFile(remote.caFile),
                Objects.requireNonNullElse(remote.loadMarker, directory.resolve("under-load")));
    System.out.printf(
        "faults: %d %s%nfailpoints halted at: %d%ncalls: %s%ncutovers: %s%nmoves: %s%nviolations: %d%n",
        report.faultCount(),
        report.faultCounts(),
        report.haltedFailpoints().size(),
        report.callCounts(),
        report.cutoverCounts(),
        report.moveCounts(),
        report.violations().size());
    System.out.println("acknowledged writes per second: " + report.writeRates());
    if (remote == null) {
      System.out.println(
          "kinds not injected: "
              + faultKinds.stream()
                  .filter(kind -> !report.faultCounts().containsKey(kind.name()))
                  .toList());
    }
    report.violations().stream()
        .limit(MAX_PRINTED_VIOLATIONS)
        .map(violation -> violation.promise() + ": " + violation.evidence().replaceAll("\\s+", " "))
        .forEach(line -> System.out.println(Ascii.truncate(line, MAX_PRINTED_CHARACTERS, "...")));
    if (remote == null && report.violations().isEmpty()) {
      for (LocalNode node : LocalCluster.open(run.getClusterDirectory()).getNodes()) {
        DurableFiles.deleteRecursively(node.getConfig().dataDirectory());
      }
    }
    return report.violations().isEmpty();
  }
}
