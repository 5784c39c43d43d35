package dev.mover.bench.resource;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.resource.TrackedResource.Identity;
import dev.mover.bench.workload.Workload;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.bench.workload.Workload.RepositoryGroup;
import dev.mover.bench.workload.Workload.VolumeGroup;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.text.Sizes;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All resources of a run, and the clients that reach them. */
public final class Population implements Closeable {
  public static final String SOURCE_NAMESPACE = "ns-1";
  public static final int CLONE_SAMPLE_COUNT = 200;
  private static final long MAX_IN_MEMORY_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Population.class);
  private static final int MAX_SHOW_ATTEMPTS = 3;
  private static final int CREATE_BATCH_SIZE = 500;
  private static final int CREATE_CONCURRENCY = 3;

  /** Of all shards together. */
  private static final int LARGE_IMPORT_CONCURRENCY = 18;

  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final int CONCURRENCY =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 32);

  private final ApiClient api;
  private final Path scratchDirectory;
  private final Path manifestDirectory;
  private final Shard shard;
  private final int namespaceCount;
  private final int sourceCount;
  private final GitAccess access;
  private final List<TrackedResource> resources = new ArrayList<>();

  /** Includes the resources of other shards. */
  private int generatedCount;

  public Population(Workload workload, BenchCluster cluster) throws IOException {
    this(
        workload,
        cluster.getApi(),
        cluster.getScratchDirectory(),
        new Shard(0, 1, Set.of(SOURCE_NAMESPACE), CONCURRENCY));
  }

  public Population(Workload workload, ApiClient api, Path scratchDirectory, Shard shard)
      throws IOException {
    this(workload, api, scratchDirectory, shard, scratchDirectory, Optional.empty());
  }

  /**
   * @param manifestDirectory where the import saves what later processes cannot derive from a seed
   * @param existingRepositories a directory of bare repositories, which are added to the source
   */
  public Population(
      Workload workload,
      ApiClient api,
      Path scratchDirectory,
      Shard shard,
      Path manifestDirectory,
      Optional<Path> existingRepositories)
      throws IOException {
    this.manifestDirectory = manifestDirectory;
    this.api = api;
    this.scratchDirectory = scratchDirectory;
    this.shard = shard;
    namespaceCount = workload.namespaceCount();
    sourceCount = workload.sourceCount();
    access = GitAccess.create(api);
    SplittableRandom seeds = new SplittableRandom(workload.seed());
    workload.repositories().forEach(group -> addRepositories(group, seeds));
    workload.volumes().forEach(group -> addVolumes(group, seeds));
    if (existingRepositories.isPresent()) {
      addExistingRepositories(existingRepositories.get(), seeds);
    }
    // Creation order determines ids, which must not correlate with size.
    Collections.shuffle(resources, seeds);
  }

  /** Makes git requests avoid unready gateways until the result is closed. */
  public PeriodicTask startHealthChecks() {
    return PeriodicTask.start(
        "health-check", HEALTH_CHECK_INTERVAL, () -> access.checkGatewayHealth(api.getTrust()));
  }

  /** Returns the number of failed attempts of NBD writes. */
  public long countVolumeErrors() {
    return getResources(TrackedVolume.class, Placement.SOURCE).stream()
        .mapToLong(TrackedVolume::getErrorCount)
        .sum();
  }

  public Placement getPlacement(TrackedResource resource) {
    return shard.sourceNamespaces().contains(resource.getIdentity().namespace())
        ? Placement.SOURCE
        : Placement.OTHERS;
  }

  public <T extends TrackedResource> List<T> getResources(Class<T> type, Placement placement) {
    return resources.stream()
        .filter(resource -> type.isInstance(resource) && getPlacement(resource) == placement)
        .map(type::cast)
        .toList();
  }

  /** Creates and fills every resource. */
  public void importAll(Console console) throws IOException {
    ParallelTasks.runAll(
        Lists.partition(resources, CREATE_BATCH_SIZE), CREATE_CONCURRENCY, this::createResources);
    ParallelTasks.runAll(
        List.of(true, false),
        2,
        isLarge ->
            runLargestFirst(
                resources.stream()
                    .filter(
                        resource -> (resource.getInitialBytes() > MAX_IN_MEMORY_BYTES) == isLarge)
                    .toList(),
                isLarge
                    ? Math.ceilDiv(LARGE_IMPORT_CONCURRENCY, shard.count())
                    : shard.concurrency(),
                TrackedResource::importContent,
                console,
                isLarge ? "Importing large resources" : "Importing small resources"));
  }

  private void createResources(List<TrackedResource> batch) throws IOException {
    JsonNode response =
        api.post(
            "/resources/bulk-create",
            Map.of("items", batch.stream().map(Population::describeResource).toList()));
    for (JsonNode item : response.path("items")) {
      if (item.hasNonNull("error")) {
        throw new IOException(
            "cannot create " + item.path("name").asText() + ": " + item.path("error").asText());
      }
    }
  }

  /** Records that an earlier process ran {@link #importAll}. {@code runId} must be new. */
  public void assumeImported(long runId) {
    String branchPrefix = TrackedBranch.RUN_PREFIX + Long.toHexString(runId) + "-";
    for (TrackedResource resource : resources) {
      switch (resource) {
        case TrackedRepository repository -> repository.setBranchPrefix(branchPrefix);
        case TrackedVolume volume -> volume.assumeImported();
      }
    }
  }

  /** Call after {@link #assumeImported}, so that no measured operation computes a history. */
  public void loadHistories() throws IOException {
    ParallelTasks.runAll(
        Lists.newArrayList(Iterables.filter(resources, TrackedRepository.class)),
        CONCURRENCY,
        TrackedRepository::loadHistory);
  }

  /** Excludes the attempts that have failed so far from the results. */
  public void clearClientErrors() {
    access.retryPolicy().clearErrors();
  }

  /** Makes the source's members write their replicas to files. */
  public void flushSource() throws IOException {
    ParallelTasks.runAll(
        getResources(TrackedResource.class, Placement.SOURCE),
        shard.concurrency(),
        this::showCopies);
  }

  @CanIgnoreReturnValue
  private JsonNode showCopies(TrackedResource resource) throws IOException {
    String route = resource instanceof TrackedVolume ? "/volumes" : "/repositories";
    return api.get(route + "/show", Map.of("name", resource.getIdentity().name())).path("copies");
  }

  public static boolean hasPushAttempts(TrackedResource resource) {
    return resource instanceof TrackedRepository repository && repository.hasPushAttempts();
  }

  public List<TrackedResource> getAllResources() {
    return Collections.unmodifiableList(resources);
  }

  /** Returns the directories of the replicas. Showing a resource also flushes it to them. */
  public List<Path> flushAndLocateReplicas(TrackedResource resource) throws IOException {
    String name = resource.getIdentity().name();
    for (int attempt = 1; ; attempt++) {
      JsonNode copies = showCopies(resource);
      List<Path> paths = copies.findValuesAsText("path").stream().map(Path::of).toList();
      if (!paths.isEmpty()
          && paths.stream().allMatch(path -> path.isAbsolute() && Files.exists(path))) {
        return paths;
      }
      String failure = "the replicas of " + name + " are not at the reported paths: " + copies;
      if (attempt == MAX_SHOW_ATTEMPTS
          || !copies.findValuesAsText("condition").contains("UNREACHABLE")) {
        throw new IOException(failure);
      }
      LOG.warn("{}; repeating the request", failure);
    }
  }

  /**
   * Reads every resource back, with stock git for the large repositories and a sample of the
   * others. No write may be in progress.
   */
  public Correctness readBackAll(Console console) throws IOException {
    Set<TrackedResource> sample =
        ImmutableSet.copyOf(Iterables.limit(resources, CLONE_SAMPLE_COUNT));
    return readBack(
        resource -> sample.contains(resource) || isLargeRepository(resource), _ -> true, console);
  }

  /** Returns whether {@code resource} is too large to be read back in memory. */
  public static boolean isLargeRepository(TrackedResource resource) {
    return resource instanceof TrackedRepository repository
        && repository.getSizeBytes() > MAX_IN_MEMORY_BYTES;
  }

  /**
   * Reads the resources that match a filter in full: a repository with stock git if it matches
   * {@code cloneFilter}, and otherwise in memory. The result includes wrong answers to earlier
   * reads of any resource.
   */
  public Correctness readBack(
      Predicate<TrackedResource> cloneFilter,
      Predicate<TrackedResource> inMemoryFilter,
      Console console)
      throws IOException {
    AtomicReference<ReadBack> total = new AtomicReference<>(ReadBack.EMPTY);
    runLargestFirst(
        resources.stream().filter(cloneFilter).toList(),
        CONCURRENCY,
        resource ->
            total.accumulateAndGet(resource.readBack(scratchDirectory), ReadBack::combineWith),
        console,
        "Reading back every acknowledged write");
    runLargestFirst(
        resources.stream().filter(cloneFilter.negate().and(inMemoryFilter)).toList(),
        shard.concurrency(),
        resource ->
            total.accumulateAndGet(
                resource instanceof TrackedRepository repository
                    ? repository.readBackInMemory()
                    : resource.readBack(scratchDirectory),
                ReadBack::combineWith),
        console,
        "Reading back resources in memory");
    for (TrackedResource resource : resources) {
      if (resource instanceof TrackedRepository repository
          && !cloneFilter.or(inMemoryFilter).test(resource)) {
        total.accumulateAndGet(repository.getWrongAnswers(), ReadBack::combineWith);
      }
    }
    return new Correctness(
        Objects.requireNonNull(total.get()),
        access.retryPolicy().getErrorCount(),
        access.retryPolicy().getErrorSamples());
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      access.httpClients().forEach(closer::register);
      getResources(TrackedVolume.class, Placement.SOURCE).forEach(closer::register);
    }
  }

  private static void runLargestFirst(
      List<TrackedResource> resources,
      int concurrency,
      ParallelTasks.Action<TrackedResource> action,
      Console console,
      String label)
      throws IOException {
    if (resources.isEmpty()) {
      return;
    }
    AtomicLong completedCount = new AtomicLong();
    try (Console.Progress progress = console.startProgress(label, resources.size())) {
      ParallelTasks.runAll(
          resources.stream()
              .sorted(Comparator.comparingLong(TrackedResource::getInitialBytes).reversed())
              .toList(),
          concurrency,
          resource -> {
            action.run(resource);
            progress.update(completedCount.incrementAndGet());
          });
    }
  }

  private void addRepositories(RepositoryGroup group, SplittableRandom seeds) {
    for (int index = 0; index < group.count(); index++) {
      long seed = seeds.nextLong();
      int resourceIndex = generatedCount++;
      if (!shard.containsResource(resourceIndex)) {
        continue;
      }
      Identity identity = createIdentity(group.name(), group.placement(), seed, resourceIndex);
      long sizeBytes = group.size().getSizeBytes((index + 0.5) / group.count());
      resources.add(
          group.history() == Workload.HistoryShape.DELTAS
              ? createPackedRepository(
                  identity,
                  sizeBytes,
                  () -> DeltaPackGenerator.generateContent(seed, sizeBytes, group.refCount()))
              : new TrackedRepository(identity, group, sizeBytes, seed, access));
    }
  }

  private void addExistingRepositories(Path directory, SplittableRandom seeds) throws IOException {
    for (ExistingRepository repository : ExistingRepository.listRepositories(directory)) {
      long seed = seeds.nextLong();
      int resourceIndex = generatedCount++;
      if (shard.containsResource(resourceIndex)) {
        resources.add(
            createPackedRepository(
                createIdentity("existing", Placement.SOURCE, seed, resourceIndex),
                repository.measureObjectBytes(),
                () -> repository.createContent(access.stockGit(), scratchDirectory)));
      }
    }
  }

  private TrackedRepository createPackedRepository(
      Identity identity, long sizeBytes, PackedHistory.ContentSource source) {
    Path manifestFile = manifestDirectory.resolve(identity.name() + ".json");
    return new TrackedRepository(
        identity, sizeBytes, new PackedHistory(source, manifestFile), access);
  }

  private void addVolumes(VolumeGroup group, SplittableRandom seeds) {
    for (int index = 0; index < group.count(); index++) {
      long seed = seeds.nextLong();
      int resourceIndex = generatedCount++;
      if (!shard.containsResource(resourceIndex)) {
        continue;
      }
      Identity identity = createIdentity(group.name(), group.placement(), seed, resourceIndex);
      TrackedVolume.Attacher attacher =
          () ->
              URI.create(
                  api.post("/volumes/attach", Map.of("name", identity.name()))
                      .path("nbdUri")
                      .asText());
      resources.add(
          new TrackedVolume(
              identity,
              Sizes.parse(group.logicalSize()),
              group.dataSize().getSizeBytes((index + 0.5) / group.count()),
              seed,
              attacher,
              api.getTrust(),
              access.retryPolicy()));
    }
  }

  private Identity createIdentity(String group, Placement placement, long seed, int resourceIndex) {
    String namespace =
        switch (placement) {
          case SOURCE -> "ns-" + (1 + resourceIndex % sourceCount);
          case OTHERS -> "ns-" + (1 + sourceCount + resourceIndex % (namespaceCount - sourceCount));
        };
    return new Identity("bench/%016x-%s".formatted(seed, group), group, namespace);
  }

  private static Map<String, Object> describeResource(TrackedResource resource) {
    Identity identity = resource.getIdentity();
    return switch (resource) {
      case TrackedRepository _ ->
          Map.of("kind", "repository", "name", identity.name(), "namespace", identity.namespace());
      case TrackedVolume volume ->
          Map.of(
              "kind",
              "volume",
              "name",
              identity.name(),
              "namespace",
              identity.namespace(),
              "sizeBytes",
              volume.getLogicalBytes());
    };
  }
}
