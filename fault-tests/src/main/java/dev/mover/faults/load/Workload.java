package dev.mover.faults.load;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.history.History;
import dev.mover.faults.history.Violation;
import dev.mover.faults.injection.Polling;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.tls.TlsTrust;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Clients and operators that use a cluster only through its gateways. */
public final class Workload implements Closeable {
  private static final int REPOSITORY_COUNT = 8;
  private static final int CONTENDED_REPOSITORY_COUNT = 2;
  private static final int CLONED_REPOSITORY_COUNT = 3;
  private static final int VOLUME_COUNT = 4;
  private static final int POLICY_REPOSITORY_COUNT = 2;
  private static final int LFS_REPOSITORY_COUNT = 2;
  private static final int SSH_REPOSITORY_COUNT = 2;
  private static final int PRUNED_REPOSITORY_COUNT = 2;
  private static final int LIFECYCLE_NAME_COUNT = 6;
  private static final int MOVE_CLIENT_COUNT = 4;
  private static final int COLD_RESOURCES_PER_VOLUME = 10;
  private static final int FINAL_CHECK_CONCURRENCY = 32;
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration LIFECYCLE_THINK_TIME = Duration.ofMillis(200);
  private static final Duration SOURCE_THINK_TIME = Duration.ofMillis(400);
  private static final Duration PROBE_THINK_TIME = Duration.ofMillis(300);
  private static final Duration POLICY_THINK_TIME = Duration.ofSeconds(3);
  private static final Duration LFS_THINK_TIME = Duration.ofSeconds(1);
  private static final Duration FEED_THINK_TIME = Duration.ofMillis(200);
  private static final Duration OPERATOR_THINK_TIME = Duration.ofSeconds(1);
  private static final Duration FORK_THINK_TIME = Duration.ofSeconds(2);
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(4);
  private static final Logger LOG = LoggerFactory.getLogger(Workload.class);

  private interface Step {
    void runStep() throws IOException;
  }

  private final ClientContext context;
  private final long seed;
  private final LoadSpec load;
  private final List<ForkClient> forkClients = new ArrayList<>();
  private final Consumer<Violation> violations;
  private final List<ResourceClient> writers = new ArrayList<>();
  private final List<Closeable> otherClients = new ArrayList<>();
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final Set<String> deletableNames = new HashSet<>();
  private final List<String> namespaces = new ArrayList<>();
  private final List<ImportClient> importers = new ArrayList<>();
  private final List<PolicyClient> policyClients = new ArrayList<>();
  private final CorruptedReplicas corruptedReplicas = new CorruptedReplicas();
  private volatile boolean stopped;

  /** {@code gatewayUrls} maps the id under which a gateway appears in the history to its URL. */
  public Workload(
      Map<String, URI> gatewayUrls,
      String token,
      TlsTrust trust,
      History history,
      long seed,
      LoadSpec load,
      Consumer<Violation> violations)
      throws IOException {
    List<Gateway> gateways = new ArrayList<>();
    for (Map.Entry<String, URI> entry : new TreeMap<>(gatewayUrls).entrySet()) {
      gateways.add(Gateway.connect(entry.getKey(), entry.getValue(), token, trust));
    }
    this.context = new ClientContext(gateways, history, new Random(seed));
    this.seed = seed;
    this.load = load;
    this.violations = violations;
  }

  /** Creates the resources, whose names begin with {@code prefix}, and starts every client. */
  public void startClients(String prefix, CopyInventory inventory) throws IOException {
    Polling.waitUntil(
        "the namespaces are listed",
        SETUP_TIMEOUT,
        () -> {
          context
              .selectGateway()
              .api()
              .list("/namespaces", Map.of())
              .forEach(item -> namespaces.add(item.path("name").asText()));
          return true;
        });
    startColdClients(prefix);
    for (int index = 0; index < REPOSITORY_COUNT; index++) {
      startResourceClients(
          Resource.Kind.REPOSITORY,
          prefix + "/repository-" + index,
          index < CONTENDED_REPOSITORY_COUNT);
    }
    for (int index = 0; index < VOLUME_COUNT; index++) {
      startResourceClients(Resource.Kind.VOLUME, prefix + "/volume-" + index, false);
    }
    startForkClients(prefix);
    for (int index = 0; index < LIFECYCLE_NAME_COUNT; index++) {
      Resource.Kind kind = index % 3 == 0 ? Resource.Kind.VOLUME : Resource.Kind.REPOSITORY;
      names.add(prefix + "/temporary-" + index);
      deletableNames.add(names.getLast());
      LifecycleClient client =
          new LifecycleClient(context.forkContext(), kind, names.getLast(), inventory, violations);
      otherClients.add(client);
      startLoop(LIFECYCLE_THINK_TIME, client::runStep);
    }
    for (int index = 0; index < MOVE_CLIENT_COUNT; index++) {
      startLoop(OPERATOR_THINK_TIME, createOperator(names)::runMove);
    }
    startLoop(OPERATOR_THINK_TIME, createOperator(names)::runDrain);
    startLoop(FEED_THINK_TIME, new FeedClient(context.forkContext())::readPage);
    for (Gateway gateway : context.gateways()) {
      ClientContext sweeper =
          new ClientContext(List.of(gateway), context.history(), context.forkContext().random());
      startLoop(OPERATOR_THINK_TIME, () -> sweeper.postRequest("/sweeps", Map.of()));
    }
    listPermanentResources().stream()
        .filter(resource -> resource.name().startsWith(prefix + "/repository-"))
        .limit(CLONED_REPOSITORY_COUNT)
        .forEach(
            resource ->
                startLoop(
                    load.thinkTime().multipliedBy(4),
                    new CloneBurstClient(context.forkContext(), resource, violations)::runBurst));
  }

  /**
   * Adds repositories and volumes whose cutovers the caller stalls. Each has its own operator, so
   * that the other resources keep their rate of moves.
   */
  public List<Resource> startCutoverClients(String prefix, int resourceCount) throws IOException {
    List<Resource> resources = new ArrayList<>();
    for (int index = 0; index < resourceCount; index++) {
      Resource.Kind kind = index % 2 == 0 ? Resource.Kind.REPOSITORY : Resource.Kind.VOLUME;
      Resource resource = createResource(kind, prefix + "/cutover-" + index);
      resources.add(resource);
      writers.add(
          startWriter(
              resource, index == 0 ? RepositoryClient::createBulkWriter : ResourceClient::create));
      startReader(resource);
      startLoop(OPERATOR_THINK_TIME, createOperator(List.of(resource.name()))::runMove);
    }
    return resources;
  }

  /** Adds clients that import one changing source after another, below {@code directory}. */
  public void startImportClients(String prefix, Path directory) {
    for (int index = 0; index < load.importCount(); index++) {
      String name = "import-" + index;
      ImportClient importer =
          new ImportClient(context.forkContext(), prefix + "/" + name, directory.resolve(name));
      importers.add(importer);
      startLoop(OPERATOR_THINK_TIME, importer::runStep);
      startLoop(SOURCE_THINK_TIME, importer::pushToSource);
      startLoop(load.thinkTime().multipliedBy(2), importer::useDestination);
      startLoop(
          OPERATOR_THINK_TIME, () -> createOperator(List.of(importer.getCurrentName())).runMove());
    }
  }

  /** Adds repositories whose policies change, each with a local one below {@code directory}. */
  public void startPolicyClients(String prefix, Path directory) throws IOException {
    List<String> tokens = new ArrayList<>();
    Polling.waitUntil(
        "a user's token is created",
        SETUP_TIMEOUT,
        () -> tokens.add(PolicyClient.createToken(context, prefix)));
    for (int index = 0; index < POLICY_REPOSITORY_COUNT; index++) {
      Resource resource = createResource(Resource.Kind.REPOSITORY, prefix + "/policy-" + index);
      PolicyClient client =
          new PolicyClient(
              context.forkContext(),
              resource,
              tokens.getFirst(),
              directory.resolve("policy-" + index));
      policyClients.add(client);
      otherClients.add(client);
      startLoop(POLICY_THINK_TIME, client::writePolicy);
      startLoop(PROBE_THINK_TIME, client::probePolicy);
      startLoop(OPERATOR_THINK_TIME, createOperator(List.of(resource.name()))::runMove);
    }
  }

  /** Repacks the repositories so far, and adds some whose garbage is pruned at once. */
  public void startPruneClients(String prefix) throws IOException {
    List<Resource> repositories =
        listPermanentResources().stream()
            .filter(resource -> resource.kind() == Resource.Kind.REPOSITORY)
            .toList();
    ClientContext repacker = context.forkContext();
    startLoop(
        OPERATOR_THINK_TIME,
        () -> PruneClient.repackRepository(repacker, repacker.selectItem(repositories)));
    for (int index = 0; index < PRUNED_REPOSITORY_COUNT; index++) {
      Resource resource = createResource(Resource.Kind.REPOSITORY, prefix + "/pruned-" + index);
      PruneClient client = new PruneClient(context.forkContext(), resource, violations);
      writers.add(client);
      startLoop(OPERATOR_THINK_TIME, client::writeData);
      startLoop(OPERATOR_THINK_TIME, createOperator(List.of(resource.name()))::runMove);
    }
  }

  /**
   * Adds repositories that each have two writers of LFS objects, a reader, an eraser and an
   * operator.
   */
  public void startLfsClients(String prefix) throws IOException {
    for (int index = 0; index < LFS_REPOSITORY_COUNT; index++) {
      Resource resource = createResource(Resource.Kind.REPOSITORY, prefix + "/lfs-" + index);
      LfsObjectClient client = new LfsObjectClient(context.forkContext(), resource, violations);
      writers.add(client);
      startLoop(LFS_THINK_TIME, client::writeData);
      startLoop(LFS_THINK_TIME, client::writeData);
      startLoop(PROBE_THINK_TIME, client::readData);
      // Random numbers of its own leave those of the other clients the same.
      ClientContext eraser =
          new ClientContext(context.gateways(), context.history(), new Random(seed + index));
      startLoop(eraser, LFS_THINK_TIME, () -> client.eraseObject(eraser));
      startLoop(OPERATOR_THINK_TIME, createOperator(List.of(resource.name()))::runMove);
    }
  }

  /**
   * Adds repositories that each have a writer over HTTP, one over SSH and an operator.
   *
   * @param sshUrls by gateway id
   */
  public void startSshClients(String prefix, Map<String, URI> sshUrls, Path directory)
      throws IOException {
    for (int index = 0; index < SSH_REPOSITORY_COUNT; index++) {
      String name = "ssh-" + index;
      Resource resource = createResource(Resource.Kind.REPOSITORY, prefix + "/" + name);
      ResourceClient httpClient = ResourceClient.create(context.forkContext(), resource);
      httpClient.disableLargeWrites();
      writers.add(httpClient);
      startLoop(OPERATOR_THINK_TIME, httpClient::writeData);
      SshClient client =
          new SshClient(context.forkContext(), resource, sshUrls, directory.resolve(name));
      startLoop(PROBE_THINK_TIME, client::runStep);
      startLoop(OPERATOR_THINK_TIME, createOperator(List.of(resource.name()))::runMove);
    }
  }

  /** Returns the resources that no client deletes. */
  public List<Resource> listPermanentResources() {
    return writers.stream().map(ResourceClient::getResource).toList();
  }

  public CorruptedReplicas getCorruptedReplicas() {
    return corruptedReplicas;
  }

  /** Waits for the calls in progress. The faults must be healed first. */
  public void stopClients() throws IOException {
    stopped = true;
    try {
      Uninterruptibles.getUninterruptibly(
          CompletableFuture.allOf(loops.toArray(CompletableFuture[]::new)), STOP_TIMEOUT);
    } catch (TimeoutException e) {
      throw new IOException(
          "a client call did not return within " + STOP_TIMEOUT + " after the last fault", e);
    } catch (ExecutionException e) {
      throw new IllegalStateException("a client thread failed", e);
    }
  }

  /**
   * Lets the moves end, then checks every resource.
   *
   * @param dataDirectories those of the storage nodes; empty if they are on other hosts
   * @return the number of moves in each state
   */
  public Map<String, Long> checkFinalState(Path scratchDirectory, List<Path> dataDirectories)
      throws IOException {
    FinalStateChecker checker =
        new FinalStateChecker(context, scratchDirectory, dataDirectories, violations);
    for (ForkClient client : forkClients) {
      checker.checkCopyEnds(client);
      writers.addAll(client.listKeptCopies());
    }
    Map<String, Long> moveCounts = checker.checkMovesEnd(createOperator(names));
    for (ImportClient importer : importers) {
      checker.checkImportEnds(importer);
      importer
          .listDestinations()
          .forEach(resource -> writers.add(ResourceClient.create(context.forkContext(), resource)));
    }
    ParallelTasks.runAll(writers, FINAL_CHECK_CONCURRENCY, checker::checkResource);
    policyClients.forEach(checker::readFinalPolicy);
    checker.checkNoLeftovers();
    return moveCounts;
  }

  @Override
  public void close() throws IOException {
    stopped = true;
    try (Closer closer = Closer.create()) {
      writers.forEach(closer::register);
      otherClients.forEach(closer::register);
      importers.forEach(closer::register);
      context.gateways().forEach(gateway -> closer.register(gateway.git()));
    }
  }

  /** The clients have random numbers of their own, so that those of the others stay the same. */
  private void startForkClients(String prefix) {
    for (Resource.Kind kind : Resource.Kind.values()) {
      List<Resource> sources =
          listPermanentResources().stream()
              .filter(resource -> resource.kind() == kind && names.contains(resource.name()))
              .toList();
      ClientContext forkContext =
          new ClientContext(context.gateways(), context.history(), new Random(seed));
      ForkClient client = new ForkClient(forkContext, prefix + "/copy" + kind.path, sources);
      forkClients.add(client);
      startLoop(forkContext, FORK_THINK_TIME, client::runStep);
    }
  }

  /** Only drains move the cold resources, so the other resources keep their rate of moves. */
  private void startColdClients(String prefix) throws IOException {
    List<ResourceClient> clients = new ArrayList<>();
    for (int index = 0; index < load.coldResourceCount(); index++) {
      Resource.Kind kind =
          index % COLD_RESOURCES_PER_VOLUME == 0 ? Resource.Kind.VOLUME : Resource.Kind.REPOSITORY;
      Resource resource = createResource(kind, prefix + "/cold-" + index);
      clients.add(ResourceClient.create(context.forkContext(), resource));
      clients.getLast().disableLargeWrites();
    }
    writers.addAll(clients);
    for (List<ResourceClient> partition : Lists.partition(clients, load.coldResourcesPerClient())) {
      ClientContext selector = context.forkContext();
      startLoop(
          load.thinkTime(),
          () -> {
            selector.selectItem(partition).readData();
            selector.selectItem(partition).writeData();
          });
    }
  }

  private void startResourceClients(Resource.Kind kind, String name, boolean contended)
      throws IOException {
    Resource resource = createResource(kind, name);
    names.add(name);
    writers.add(startWriter(resource, ResourceClient::create));
    if (contended) {
      otherClients.add(startWriter(resource, ResourceClient::create));
    }
    startReader(resource);
  }

  /** Retries, because faults from outside may begin before the resources exist. */
  private Resource createResource(Resource.Kind kind, String name) throws IOException {
    List<Resource> created = new ArrayList<>();
    Polling.waitUntil(
        name + " is created", SETUP_TIMEOUT, () -> created.add(context.createResource(kind, name)));
    return created.getFirst();
  }

  private void startReader(Resource resource) {
    ResourceClient reader = ResourceClient.create(context.forkContext(), resource);
    otherClients.add(reader);
    startLoop(load.thinkTime().multipliedBy(2), reader::readData);
  }

  private ResourceClient startWriter(
      Resource resource, BiFunction<ClientContext, Resource, ResourceClient> factory) {
    ClientContext writerContext = context.forkContext();
    ResourceClient writer = factory.apply(writerContext, resource);
    startLoop(
        load.thinkTime(),
        () -> {
          writer.writeData();
          if (writerContext.random().nextInt(4) == 0) {
            writer.readData();
          }
        });
    return writer;
  }

  private OperatorClient createOperator(List<String> movedNames) {
    return new OperatorClient(
        context.forkContext(),
        List.copyOf(movedNames),
        Set.copyOf(deletableNames),
        List.copyOf(namespaces),
        corruptedReplicas);
  }

  private void startLoop(Duration thinkTime, Step step) {
    startLoop(context.forkContext(), thinkTime, step);
  }

  private void startLoop(ClientContext timing, Duration thinkTime, Step step) {
    Runnable loop =
        () -> {
          while (!stopped) {
            try {
              step.runStep();
            } catch (IOException e) {
              LOG.debug("A call failed; the history has its outcome", e);
              timing.sleepUpTo(MAX_RETRY_DELAY);
            }
            timing.sleepUpTo(thinkTime);
          }
        };
    loops.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
  }
}
