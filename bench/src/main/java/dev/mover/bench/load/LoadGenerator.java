package dev.mover.bench.load;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.load.OpenLoop.Arrival;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.StockGitWriter;
import dev.mover.bench.resource.TrackedRepository;
import dev.mover.bench.resource.TrackedVolume;
import dev.mover.bench.workload.Traffic;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.bench.workload.ZipfSampler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/** Runs the traffic of a workload until it is closed. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration STOCK_GIT_INTERVAL = Duration.ofMillis(100);

  /** The client holds a shallow clone in memory, and checks every object. */
  private static final long MAX_CLONED_REPOSITORY_BYTES = 1 << 20;

  private interface RepositoryRead {
    void readFrom(TrackedRepository repository) throws IOException;
  }

  /**
   * Repositories with loops of their own, so that their backlog never keeps the generator from
   * sending to others. Their operations are also recorded under the given kinds.
   */
  private record Target(
      List<TrackedRepository> repositories,
      Set<OperationKind> pushKinds,
      Set<OperationKind> readKinds) {}

  private final Population population;
  private final Traffic traffic;
  private final Timeline timeline;
  private final SplittableRandom seeds;
  private final List<OpenLoop> loops = new ArrayList<>();
  private final List<Thread> stockGitThreads = new ArrayList<>();
  private Duration rampDuration = Duration.ZERO;
  private volatile boolean stopped;

  public LoadGenerator(Population population, Traffic traffic, long seed, Timeline timeline) {
    this.population = population;
    this.traffic = traffic;
    this.timeline = timeline;
    seeds = new SplittableRandom(seed).split();
  }

  /**
   * Makes the clients that start later reach their rates gradually. A cold generator that starts at
   * its full rate opens a TLS connection for each late operation, and falls further behind.
   */
  public void setRampDuration(Duration duration) {
    rampDuration = duration;
  }

  /** Starts all clients. Reads are offered in proportion to {@code pushRate}. */
  public void startClients(double pushRate, Path scratchDirectory) throws IOException {
    startStockGitClients(scratchDirectory);
    List<TrackedRepository> sources =
        population.getResources(TrackedRepository.class, Placement.SOURCE);
    List<TrackedRepository> others =
        population.getResources(TrackedRepository.class, Placement.OTHERS);
    double sourceRate = others.isEmpty() ? pushRate : pushRate * traffic.sourceFraction();
    startGitLoops(
        new Target(sources, Set.of(OperationKind.SOURCE_PUSH), Set.of(OperationKind.SOURCE_READ)),
        sourceRate);
    startGitLoops(
        new Target(
            others,
            Set.of(OperationKind.OTHER_NAMESPACE_PUSH),
            Set.of(OperationKind.OTHER_NAMESPACE_READ)),
        pushRate - sourceRate);
    if (traffic.busyRepositories() != null) {
      startBusyLoops(sources, traffic.busyRepositories());
    }
    startVolumeLoops();
  }

  /** Returns when no operation is in progress. */
  @Override
  public void close() {
    stopped = true;
    loops.forEach(OpenLoop::stopArrivals);
    loops.forEach(OpenLoop::close);
    stockGitThreads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void startLoop(double ratePerSecond, OpenLoop.ArrivalFactory factory) {
    loops.add(new OpenLoop(ratePerSecond, rampDuration, seeds.nextLong(), timeline, factory));
  }

  private void startGitLoops(Target target, double pushRate) {
    long rankSeed = seeds.nextLong();
    startPushes(target, rankSeed, pushRate);
    startReads(
        target,
        rankSeed,
        pushRate * traffic.listingsPerPush(),
        OperationKind.REF_LISTING,
        TrackedRepository::listRefs);
    startReads(
        target,
        rankSeed,
        pushRate * traffic.fetchesPerPush(),
        OperationKind.FETCH,
        TrackedRepository::fetchLatestCommit);
    List<TrackedRepository> smallRepositories =
        target.repositories().stream()
            .filter(repository -> repository.getInitialBytes() <= MAX_CLONED_REPOSITORY_BYTES)
            .toList();
    startReads(
        new Target(smallRepositories, target.pushKinds(), target.readKinds()),
        rankSeed,
        pushRate * traffic.clonesPerPush(),
        OperationKind.SHALLOW_CLONE,
        TrackedRepository::cloneLatestCommit);
  }

  private void startBusyLoops(List<TrackedRepository> sources, Traffic.BusyRepositories busy) {
    for (TrackedRepository repository : sources) {
      if (repository.getIdentity().group().equals(busy.group())) {
        Target target =
            new Target(
                List.of(repository),
                Set.of(OperationKind.SOURCE_PUSH, OperationKind.BUSY_REPOSITORY_PUSH),
                Set.of(OperationKind.SOURCE_READ, OperationKind.BUSY_REPOSITORY_READ));
        startPushes(target, 0, busy.pushRate());
        startReads(
            target, 0, busy.fetchRate(), OperationKind.FETCH, TrackedRepository::fetchLatestCommit);
        startReads(
            target,
            0,
            busy.cloneRate(),
            OperationKind.SHALLOW_CLONE,
            TrackedRepository::cloneLatestCommit);
      }
    }
  }

  private void startVolumeLoops() {
    List<TrackedVolume> volumes =
        population.getResources(TrackedVolume.class, Placement.SOURCE).stream()
            .limit(traffic.writtenVolumeCount())
            .toList();
    startLoop(
        volumes.size() * traffic.volumeWriteRate(),
        (random, _) ->
            new Arrival(
                Set.of(OperationKind.VOLUME_WRITE),
                volumes.get(random.nextInt(volumes.size()))::writeBlock));
    startLoop(
        volumes.size() * traffic.volumeReadRate(),
        (random, _) ->
            new Arrival(
                Set.of(OperationKind.VOLUME_READ),
                volumes.get(random.nextInt(volumes.size()))::readBlock));
  }

  private void startPushes(Target target, long rankSeed, double ratePerSecond) {
    Set<OperationKind> kinds =
        Sets.union(Set.of(OperationKind.PUSH), target.pushKinds()).immutableCopy();
    startRepositoryLoop(
        target,
        rankSeed,
        ratePerSecond,
        (repository, random) -> {
          int packBytes = Math.toIntExact(traffic.pushSize().getSizeBytes(random.nextDouble()));
          long contentSeed = random.nextLong();
          return new Arrival(kinds, () -> repository.pushCommit(packBytes, contentSeed));
        });
  }

  private void startReads(
      Target target, long rankSeed, double ratePerSecond, OperationKind kind, RepositoryRead read) {
    Set<OperationKind> kinds = Sets.union(Set.of(kind), target.readKinds()).immutableCopy();
    startRepositoryLoop(
        target,
        rankSeed,
        ratePerSecond,
        (repository, _) -> new Arrival(kinds, () -> read.readFrom(repository)));
  }

  /** Loops with the same repositories and {@code rankSeed} have the same hot set. */
  private void startRepositoryLoop(
      Target target,
      long rankSeed,
      double ratePerSecond,
      BiFunction<TrackedRepository, RandomGenerator, Arrival> createArrival) {
    if (target.repositories().isEmpty()) {
      return;
    }
    ZipfSampler<TrackedRepository> sampler =
        new ZipfSampler<>(target.repositories(), traffic.zipfExponent(), rankSeed);
    startLoop(
        ratePerSecond,
        (random, offsetNanos) -> {
          long hotSetIndex =
              TimeUnit.NANOSECONDS.toSeconds(offsetNanos) / traffic.hotSetShiftSeconds();
          return createArrival.apply(sampler.sampleItem(random, hotSetIndex), random);
        });
  }

  /** Uses the smallest repositories, because each client needs a clone. */
  private void startStockGitClients(Path scratchDirectory) throws IOException {
    List<TrackedRepository> repositories =
        population.getResources(TrackedRepository.class, Placement.SOURCE).stream()
            .sorted(Comparator.comparingLong(TrackedRepository::getInitialBytes))
            .toList();
    for (int index = 0; index < traffic.gitClientCount(); index++) {
      StockGitWriter writer =
          repositories
              .get(index % repositories.size())
              .createStockGitWriter(Files.createTempDirectory(scratchDirectory, "git-client"));
      stockGitThreads.add(
          Thread.ofPlatform().name("git-client").daemon().start(() -> pushUntilStopped(writer)));
    }
  }

  private void pushUntilStopped(StockGitWriter writer) {
    while (!stopped
        && timeline
            .getWindow()
            .measureOperation(
                System.nanoTime(), Set.of(OperationKind.STOCK_GIT_PUSH), writer::pushCommit)) {
      Uninterruptibles.sleepUninterruptibly(STOCK_GIT_INTERVAL);
    }
  }
}
