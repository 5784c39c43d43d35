package dev.mover.bench.load;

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
import java.util.random.RandomGenerator;

/** Runs the traffic of a workload until it is closed. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration STOCK_GIT_INTERVAL = Duration.ofMillis(100);
  private static final Set<OperationKind> SOURCE_PUSH_KINDS = Set.of(OperationKind.PUSH);
  private static final Set<OperationKind> OTHER_PUSH_KINDS =
      Set.of(OperationKind.PUSH, OperationKind.OTHER_NAMESPACE_PUSH);

  private final Population population;
  private final Traffic traffic;
  private final Timeline timeline;
  private final SplittableRandom seeds;
  private final ZipfSampler<TrackedRepository> sourceSampler;
  private final ZipfSampler<TrackedRepository> otherSampler;
  private final List<OpenLoop> loops = new ArrayList<>();
  private final List<Thread> stockGitThreads = new ArrayList<>();
  private Duration rampDuration = Duration.ZERO;
  private volatile boolean stopped;

  public LoadGenerator(Population population, Traffic traffic, long seed, Timeline timeline) {
    this.population = population;
    this.traffic = traffic;
    this.timeline = timeline;
    seeds = new SplittableRandom(seed).split();
    sourceSampler =
        new ZipfSampler<>(
            population.getResources(TrackedRepository.class, Placement.SOURCE),
            traffic.zipfExponent(),
            seeds.nextLong());
    List<TrackedRepository> others =
        population.getResources(TrackedRepository.class, Placement.OTHERS);
    otherSampler =
        others.isEmpty()
            ? sourceSampler
            : new ZipfSampler<>(others, traffic.zipfExponent(), seeds.nextLong());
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
    startLoop(pushRate, this::createPush);
    startLoop(
        pushRate * traffic.listingsPerPush(),
        (random, offsetNanos) ->
            new Arrival(
                Set.of(OperationKind.REF_LISTING),
                selectRepository(random, offsetNanos)::listRefs));
    startLoop(
        pushRate * traffic.fetchesPerPush(),
        (random, offsetNanos) ->
            new Arrival(
                Set.of(OperationKind.FETCH),
                selectRepository(random, offsetNanos)::fetchLatestCommit));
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

  private Arrival createPush(RandomGenerator random, long offsetNanos) {
    TrackedRepository repository = selectRepository(random, offsetNanos);
    int packBytes = Math.toIntExact(traffic.pushSize().getSizeBytes(random.nextDouble()));
    long contentSeed = random.nextLong();
    return new Arrival(
        population.getPlacement(repository) == Placement.SOURCE
            ? SOURCE_PUSH_KINDS
            : OTHER_PUSH_KINDS,
        () -> repository.pushCommit(packBytes, contentSeed));
  }

  private TrackedRepository selectRepository(RandomGenerator random, long offsetNanos) {
    ZipfSampler<TrackedRepository> sampler =
        random.nextDouble() < traffic.sourceFraction() ? sourceSampler : otherSampler;
    return sampler.sampleItem(
        random, TimeUnit.NANOSECONDS.toSeconds(offsetNanos) / traffic.hotSetShiftSeconds());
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
