package dev.mover.bench;

import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.peers.DrainPeers;
import dev.mover.bench.peers.GitPeers;
import dev.mover.bench.peers.Measurement;
import dev.mover.bench.peers.VolumePeers;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.Converters.CountConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "peers", description = "Measure other tools on the data that mover is measured on.")
final class PeersCommand extends TemporaryClusterCommand {
  enum Peer {
    RSYNC,
    BATCHED_RSYNC,
    CLONE,
    HTTP_BACKEND,
    GITEA,
    QEMU_NBD;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Mixin DrainWorkloadOption workloadOption = new DrainWorkloadOption();

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "rsync,batched-rsync,clone,http-backend,qemu-nbd",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all but gitea).")
  List<Peer> peers = new ArrayList<>();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "The length of each git and volume throughput measurement (default 10).")
  int durationSeconds = 10;

  @Override
  String getWorkloadName() {
    return workloadOption.name;
  }

  @Override
  Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException {
    List<Measurement> measurements = new ArrayList<>();
    Consumer<Measurement> results =
        measurement -> {
          measurements.add(measurement);
          console.printStep(formatMeasurement(measurement));
        };
    measureGitServers(workload, cluster, results);
    measureVolumes(cluster, results);
    if (isAnySelected(Peer.RSYNC, Peer.BATCHED_RSYNC, Peer.CLONE)) {
      measureDrains(DrainPeers.create(workload, cluster, console, results));
    }
    getOutput().printResult(measurements, formatMeasurements(measurements));
    return Optional.empty();
  }

  static String formatMeasurements(List<Measurement> measurements) {
    return measurements.stream()
        .sorted(Comparator.comparing(Measurement::measure))
        .map(PeersCommand::formatMeasurement)
        .collect(Collectors.joining("\n"));
  }

  private void measureGitServers(
      Workload workload, BenchCluster cluster, Consumer<Measurement> results) throws IOException {
    GitPeers servers =
        new GitPeers(
            workload, cluster.getScratchDirectory(), Duration.ofSeconds(durationSeconds), results);
    if (peers.contains(Peer.HTTP_BACKEND)) {
      servers.measureHttpBackend();
    }
    if (peers.contains(Peer.GITEA)) {
      servers.measureGitea();
    }
    if (isAnySelected(Peer.HTTP_BACKEND, Peer.GITEA)) {
      servers.measureMover(cluster.getApi());
    }
  }

  private void measureVolumes(BenchCluster cluster, Consumer<Measurement> results)
      throws IOException {
    if (peers.contains(Peer.QEMU_NBD)) {
      VolumePeers volumes =
          new VolumePeers(
              cluster.getScratchDirectory(), Duration.ofSeconds(durationSeconds), results);
      volumes.measureRawWrite();
      volumes.measureQemuNbd();
      volumes.measureMover(cluster.getApi());
    }
  }

  private void measureDrains(DrainPeers drains) throws IOException {
    if (peers.contains(Peer.BATCHED_RSYNC)) {
      drains.measureRsync(32);
    }
    if (peers.contains(Peer.RSYNC)) {
      drains.measureRsync(1);
    }
    if (peers.contains(Peer.CLONE)) {
      drains.measureLockAndClone();
    }
  }

  private boolean isAnySelected(Peer... candidates) {
    return Stream.of(candidates).anyMatch(peers::contains);
  }

  private static String formatMeasurement(Measurement measurement) {
    return String.format(
        Locale.ROOT,
        "%-27s %-30s %,10.1f %s",
        measurement.measure(),
        measurement.system(),
        measurement.value(),
        measurement.unit());
  }
}
