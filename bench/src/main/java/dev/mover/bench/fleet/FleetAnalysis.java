package dev.mover.bench.fleet;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import dev.mover.bench.drain.CutoverResult;
import dev.mover.bench.drain.MovePhases;
import dev.mover.bench.drain.ShardDrainLoad;
import dev.mover.bench.fleet.FleetResult.Member;
import dev.mover.bench.fleet.FleetResult.MemberHost;
import dev.mover.bench.load.LatencyRecorder;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.ReadBack;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Combines the files that the hosts of one run wrote; bench/fleet/machine.sh lists them. */
public final class FleetAnalysis {
  /** The operations of which a valid run completes 99.9% within the deadline. */
  private static final List<OperationKind> DEADLINE_KINDS =
      List.of(
          OperationKind.PUSH,
          OperationKind.SOURCE_PUSH,
          OperationKind.OTHER_NAMESPACE_PUSH,
          OperationKind.SOURCE_READ,
          OperationKind.OTHER_NAMESPACE_READ,
          OperationKind.VOLUME_WRITE,
          OperationKind.VOLUME_READ);

  private record PeerTime(String peer, long elapsedMillis) {}

  private final Path directory;
  private final List<ShardDrainLoad.Result> shards = new ArrayList<>();
  private final Map<MemberHost, MachineSamples> samplesByHost = new LinkedHashMap<>();

  private final List<FaultImpact.Fault> faults = new ArrayList<>();

  private FleetAnalysis(Path directory) throws IOException {
    this.directory = directory;
    for (Path file : requireFiles("shard-*.json")) {
      shards.add(JsonFiles.read(file, ShardDrainLoad.Result.class));
    }
    for (Path file : listFiles("fault-*.json")) {
      faults.add(JsonFiles.read(file, FaultImpact.Fault.class));
    }
    for (Path file : requireFiles("member-*.json")) {
      MemberHost host = JsonFiles.read(file, MemberHost.class);
      samplesByHost.put(
          host,
          MachineSamples.readFile(directory.resolve("samples-source-" + host.host() + ".txt")));
    }
  }

  public static FleetResult analyzeRun(Path directory) throws IOException {
    return new FleetAnalysis(directory).createResult();
  }

  private FleetResult createResult() throws IOException {
    ShardDrainLoad.ObservedDrain drain = shards.getFirst().drain();
    WindowResult reference =
        mergeWindows(ShardDrainLoad.Result::reference, ShardDrainLoad.Result::referenceSnapshots);
    WindowResult duringDrain =
        mergeWindows(ShardDrainLoad.Result::duringDrain, ShardDrainLoad.Result::drainSnapshots);
    OptionalLong emptyMillis = findEmptyMillis();
    long startMillis = drain.startMillis();
    long endMillis = emptyMillis.orElse(drain.lastSwitchMillis());
    long referenceStartMillis = startMillis - Math.round(reference.elapsedSeconds() * 1000);

    List<Member> members = new ArrayList<>();
    double roofline = 0;
    double referenceSentRate = 0;
    for (Map.Entry<MemberHost, MachineSamples> entry : samplesByHost.entrySet()) {
      MemberHost host = entry.getKey();
      MachineSamples samples = entry.getValue();
      members.add(
          new Member(
              host,
              samples.computeRate(Counter.SENT_BYTES, startMillis, endMillis),
              samples.computeRate(Counter.CPU_MILLIS, referenceStartMillis, startMillis) / 1000,
              samples.computeRate(Counter.CPU_MILLIS, startMillis, endMillis) / 1000));
      roofline += Math.min(host.uplinkBytesPerSecond(), host.diskBytesPerSecond());
      referenceSentRate +=
          samples.computeRate(Counter.SENT_BYTES, referenceStartMillis, startMillis);
    }
    double sentRate = members.stream().mapToDouble(Member::sentBytesPerSecond).sum();
    double elapsedSeconds = (endMillis - startMillis) / 1e3;
    long movedBytes =
        groupByNamespace().stream()
            .mapToLong(hosts -> hosts.keySet().iterator().next().copyBytes())
            .sum();
    double movedRate = movedBytes / elapsedSeconds;
    Correctness correctness = mergeCorrectness();
    List<String> violations = findViolations(drain, duringDrain, correctness);
    List<FleetResult.Second> seconds = mergeSeconds(referenceStartMillis / 1000);
    return new FleetResult(
        emptyMillis.isPresent() ? elapsedSeconds : null,
        (drain.lastSwitchMillis() - startMillis) / 1e3,
        drain.movedCount(),
        movedBytes,
        drain.movedBytes(),
        movedRate,
        roofline,
        100 * movedRate / roofline,
        sentRate / movedRate,
        (sentRate - referenceSentRate) / movedRate,
        members,
        createTimeTable(referenceStartMillis, startMillis, endMillis),
        readPeerSeconds(),
        reference,
        duringDrain,
        seconds,
        FaultImpact.measureAll(faults, seconds, startMillis),
        CutoverResult.mergeShards(shards),
        correctness,
        violations.isEmpty(),
        violations);
  }

  private TimeTable createTimeTable(long referenceStartMillis, long startMillis, long endMillis)
      throws IOException {
    MovePhases moves =
        Objects.requireNonNullElseGet(
            shards.getFirst().moves(), () -> MovePhases.fromMoves(List.of()));
    ListMultimap<String, MachineSamples> samplesByRole = LinkedListMultimap.create();
    Map<String, MachineUsage> usageByMachine = new LinkedHashMap<>();
    for (String role : TimeTable.ROLES) {
      for (Path file : listFiles("samples-" + role + "-*.txt")) {
        MachineSamples samples = MachineSamples.readFile(file);
        samplesByRole.put(role, samples);
        usageByMachine.put(
            MoreFiles.getNameWithoutExtension(file).substring("samples-".length()),
            MachineUsage.computeUsage(List.of(samples), startMillis, endMillis));
      }
    }
    Map<String, Double> emptySecondsByMember = new LinkedHashMap<>();
    samplesByHost.forEach(
        (host, samples) ->
            samples
                .findEmptyMillis()
                .ifPresent(
                    millis -> emptySecondsByMember.put(host.host(), (millis - startMillis) / 1e3)));
    long mostSwitchedMillis =
        Math.min(endMillis, startMillis + Math.round(moves.switched().p90() * 1000));
    return new TimeTable(
        findLongestLimit(
            (samples, counter) -> samples.computeRate(counter, referenceStartMillis, startMillis)),
        findLongestLimit((_, _) -> 0.0),
        moves,
        emptySecondsByMember,
        usageByMachine,
        TimeTable.Period.measurePeriod(samplesByRole, referenceStartMillis, startMillis),
        TimeTable.Period.measurePeriod(samplesByRole, startMillis, mostSwitchedMillis),
        TimeTable.Period.measurePeriod(samplesByRole, mostSwitchedMillis, endMillis));
  }

  private DrainLimit findLongestLimit(BiFunction<MachineSamples, Counter, Double> getClientRate) {
    return groupByNamespace().stream()
        .map(members -> DrainLimit.computeLimit(members, getClientRate))
        .max(Comparator.comparingDouble(DrainLimit::findMaxSeconds))
        .orElseThrow();
  }

  private List<Map<MemberHost, MachineSamples>> groupByNamespace() {
    return samplesByHost.keySet().stream()
        .map(MemberHost::namespace)
        .distinct()
        .map(
            namespace -> Maps.filterKeys(samplesByHost, host -> host.namespace().equals(namespace)))
        .toList();
  }

  private OptionalLong findEmptyMillis() {
    List<OptionalLong> times =
        samplesByHost.values().stream().map(MachineSamples::findEmptyMillis).toList();
    return times.contains(OptionalLong.empty())
        ? OptionalLong.empty()
        : times.stream().flatMapToLong(OptionalLong::stream).max();
  }

  private List<String> findViolations(
      ShardDrainLoad.ObservedDrain drain, WindowResult duringDrain, Correctness correctness)
      throws IOException {
    List<String> violations = new ArrayList<>();
    if (!drain.state().equals("COMPLETED")) {
      violations.add("the drain ended in the state " + drain.state());
    }
    if (findEmptyMillis().isEmpty()) {
      violations.add("copies remain on the source's disks");
    }
    for (OperationKind kind : DEADLINE_KINDS) {
      LatencyRecorder.Summary summary = duringDrain.getSummary(kind);
      if (summary.offeredCount() == 0) {
        continue;
      }
      if (!faults.isEmpty() && summary.failedCount() > 0) {
        violations.add("%s: %d failed".formatted(kind.getLabel(), summary.failedCount()));
      }
      if (faults.isEmpty() ? !summary.meetsDeadline() : summary.computeOnTimePercent() < 99) {
        violations.add(
            "%s: %.3f%% of %d were acknowledged within 2 s; %s%% are required"
                .formatted(
                    kind.getLabel(),
                    summary.computeOnTimePercent(),
                    summary.offeredCount(),
                    faults.isEmpty() ? "99.9" : "99"));
      }
    }
    if (faults.isEmpty() && correctness.clientErrorCount() > 0) {
      violations.add(correctness.clientErrorCount() + " client attempts failed after the warm-up");
    }
    if (!correctness.readBack().errors().isEmpty()) {
      violations.add("the content read back differs from the acknowledged writes");
    }
    if (!Collections.disjoint(
        readLines("inodes-source-*.txt"), readLines("inodes-destination-*.txt"))) {
      violations.add("a file of a destination has the inode of a file of the source");
    }
    return violations;
  }

  private WindowResult mergeWindows(
      Function<ShardDrainLoad.Result, WindowResult> getWindow,
      Function<ShardDrainLoad.Result, Map<OperationKind, LatencyRecorder.Snapshot>> getSnapshots)
      throws IOException {
    List<WindowResult> windows = shards.stream().map(getWindow).toList();
    double elapsedSeconds = windows.getFirst().elapsedSeconds();
    Map<OperationKind, LatencyRecorder.Summary> operations = new EnumMap<>(OperationKind.class);
    for (OperationKind kind : OperationKind.values()) {
      operations.put(
          kind,
          LatencyRecorder.mergeSnapshots(
              shards.stream()
                  .map(shard -> Objects.requireNonNull(getSnapshots.apply(shard).get(kind)))
                  .toList(),
              Duration.ofMillis(Math.round(elapsedSeconds * 1000))));
    }
    return new WindowResult(
        elapsedSeconds,
        operations,
        windows.stream().mapToLong(WindowResult::unsentCount).sum(),
        Map.of(),
        0,
        windows.stream().mapToDouble(WindowResult::loadGeneratorCores).sum());
  }

  private List<FleetResult.Second> mergeSeconds(long firstSecond) throws IOException {
    NavigableMap<Long, Map<OperationKind, List<LatencyRecorder.Snapshot>>> parts = new TreeMap<>();
    for (ShardDrainLoad.Result shard : shards) {
      shard
          .snapshotsBySecond()
          .forEach(
              (second, snapshots) ->
                  snapshots.forEach(
                      (kind, snapshot) ->
                          parts
                              .computeIfAbsent(second, _ -> new EnumMap<>(OperationKind.class))
                              .computeIfAbsent(kind, _ -> new ArrayList<>())
                              .add(snapshot)));
    }
    List<FleetResult.Second> seconds = new ArrayList<>();
    for (var second : parts.tailMap(firstSecond).entrySet()) {
      Map<OperationKind, LatencyRecorder.Summary> operations = new EnumMap<>(OperationKind.class);
      for (var kind : second.getValue().entrySet()) {
        operations.put(
            kind.getKey(), LatencyRecorder.mergeSnapshots(kind.getValue(), Duration.ofSeconds(1)));
      }
      long startMillis = second.getKey() * 1000;
      double sentBytes =
          samplesByHost.values().stream()
              .mapToDouble(
                  samples ->
                      samples.computeRate(Counter.SENT_BYTES, startMillis, startMillis + 1000))
              .sum();
      seconds.add(new FleetResult.Second(second.getKey(), sentBytes, operations));
    }
    return seconds;
  }

  private Correctness mergeCorrectness() {
    List<Correctness> parts = shards.stream().map(ShardDrainLoad.Result::correctness).toList();
    return new Correctness(
        parts.stream().map(Correctness::readBack).reduce(ReadBack.EMPTY, ReadBack::combineWith),
        parts.stream().mapToLong(Correctness::clientErrorCount).sum(),
        parts.stream().flatMap(part -> part.clientErrorSamples().stream()).toList());
  }

  private Map<String, Double> readPeerSeconds() throws IOException {
    Map<String, Double> secondsByPeer = new TreeMap<>();
    for (Path file : listFiles("peer-*.json")) {
      PeerTime time = JsonFiles.read(file, PeerTime.class);
      secondsByPeer.merge(time.peer(), time.elapsedMillis() / 1e3, Math::max);
    }
    return secondsByPeer;
  }

  private Set<String> readLines(String glob) throws IOException {
    Set<String> lines = new HashSet<>();
    for (Path file : requireFiles(glob)) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }

  private List<Path> requireFiles(String glob) throws IOException {
    List<Path> files = listFiles(glob);
    if (files.isEmpty()) {
      throw new IOException(directory + " has no file " + glob);
    }
    return files;
  }

  private List<Path> listFiles(String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      entries.forEach(files::add);
    }
    Collections.sort(files);
    return files;
  }
}
