package dev.mover.faults.load;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.bench.client.SmartHttpClient.Service;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.Outcome;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/** Pushes onto the ref values that it last saw, so several clients of one repository conflict. */
final class RepositoryClient implements ResourceClient {
  private static final List<String> REFS =
      List.of("refs/heads/main", "refs/heads/topic/a", "refs/heads/topic/b");
  private static final List<String> LINKED_REFS =
      List.of("refs/heads/linked/a", "refs/heads/linked/b", "refs/tags/linked");
  private static final String TEMPORARY_REF_PREFIX = "refs/heads/temporary/";
  private static final int SMALL_PUSH_BYTES = 2048;
  private static final int LARGE_PUSH_BYTES = 9 << 19;
  private static final int LARGE_PUSH_INTERVAL = 40;

  /** A replica packs its refs once 32 are loose. */
  private static final int BULK_REF_COUNT = 48;

  private static final int PAYLOAD_PUSH_BYTES = 9 << 17;
  private static final int PAYLOAD_PUSH_INTERVAL = 25;
  private static final int MAX_PAYLOAD_PUSH_COUNT = 40;

  private final ClientContext context;
  private final Resource resource;
  private final Map<String, String> knownRefs = new HashMap<>();
  private List<String> pushedRefs = REFS;
  private int remainingPayloadPushCount;
  private boolean stale;
  private long pushCount;
  private long nextLargePush;

  RepositoryClient(ClientContext context, Resource resource) {
    this.context = context;
    this.resource = resource;
    this.nextLargePush = 1 + context.random().nextLong(LARGE_PUSH_INTERVAL);
  }

  /** Returns a client whose pushes cause ref packing, and often travel outside the log. */
  static RepositoryClient createBulkWriter(ClientContext context, Resource resource) {
    RepositoryClient client = new RepositoryClient(context, resource);
    client.pushedRefs =
        IntStream.range(0, BULK_REF_COUNT).mapToObj(index -> "refs/heads/" + index).toList();
    client.remainingPayloadPushCount = MAX_PAYLOAD_PUSH_COUNT;
    return client;
  }

  @Override
  public Resource getResource() {
    return resource;
  }

  @Override
  public void readData() throws IOException {
    readRefs();
    if (!knownRefs.isEmpty() && context.random().nextInt(20) == 0) {
      fetchCommit(context.selectItem(List.copyOf(knownRefs.keySet())));
    }
  }

  @Override
  public void writeData() throws IOException {
    if (stale) {
      readRefs();
    }
    boolean large = ++pushCount == nextLargePush;
    if (large) {
      // The interval grows, which bounds the size of a repository that lives for a long run.
      nextLargePush = (nextLargePush + LARGE_PUSH_INTERVAL) * LARGE_PUSH_INTERVAL;
    }
    if (!large && remainingPayloadPushCount > 0 && pushCount % PAYLOAD_PUSH_INTERVAL == 0) {
      remainingPayloadPushCount--;
      pushCommit(context.selectItem(pushedRefs), PAYLOAD_PUSH_BYTES);
      return;
    }
    if (!large && context.random().nextInt(4) == 0) {
      switch (context.random().nextInt(6)) {
        case 0 -> createOrDeleteTemporaryRef();
        case 1 -> forcePush(1);
        case 2 -> forcePush(2);
        default -> pushAtomically();
      }
      return;
    }
    pushCommit(
        context.selectItem(pushedRefs),
        large ? LARGE_PUSH_BYTES : 1 + context.random().nextInt(SMALL_PUSH_BYTES));
  }

  @Override
  public void disableLargeWrites() {
    nextLargePush = Long.MAX_VALUE;
  }

  @Override
  public String readFinalContent(Path scratchDirectory) throws IOException {
    readRefs();
    for (String ref : pushedRefs) {
      pushCommit(ref, SMALL_PUSH_BYTES);
    }
    Gateway gateway = context.selectGateway();
    Path clone = scratchDirectory.resolve(resource.id());
    try {
      long startMicros = context.history().getTimeMicros();
      gateway
          .stockGit()
          .run(
              scratchDirectory,
              "clone",
              "--quiet",
              "--mirror",
              gateway.stockGit().getRepositoryUrl(resource.name()),
              clone.toString());
      String content = readReplica(clone, scratchDirectory);
      Map<String, String> refs =
          Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator(' ').split(content);
      recordCall(startMicros, gateway, new Operation.RefRead(refs), Outcome.OK, "");
      ReflogReads.readNewestEntries(context, resource, Integer.MAX_VALUE);
      return content;
    } finally {
      DurableFiles.deleteRecursively(clone);
    }
  }

  @Override
  public String readReplica(Path replicaPath, Path scratchDirectory) throws IOException {
    GitCommand git = context.selectGateway().stockGit();
    verifyObjects(git, replicaPath, scratchDirectory);
    return git.run(
        scratchDirectory,
        "--git-dir=" + replicaPath,
        "for-each-ref",
        "--format=%(refname) %(objectname)");
  }

  @Override
  public void close() {}

  boolean hasSeenRef(String ref) {
    return knownRefs.containsKey(ref);
  }

  /** Requires a successful fsck. One that overlapped the deletion of a merged pack is repeated. */
  private static void verifyObjects(GitCommand git, Path replicaPath, Path scratchDirectory)
      throws IOException {
    Path packDirectory = replicaPath.resolve("objects", "pack");
    List<Path> packFiles = MoreFiles.listFiles(packDirectory);
    try {
      git.run(scratchDirectory, "--git-dir=" + replicaPath, "fsck", "--full", "--strict");
    } catch (IOException e) {
      if (packFiles.stream().allMatch(Files::exists)) {
        throw e;
      }
      verifyObjects(git, replicaPath, scratchDirectory);
    }
  }

  private void readRefs() throws IOException {
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    Map<String, String> refs = new HashMap<>();
    try {
      gateway
          .git()
          .listRefs(
              resource.name(),
              context.selectItem(List.of(Service.values())),
              name -> name.startsWith("refs/"))
          .forEach((name, id) -> refs.put(name, id.name()));
    } catch (IOException e) {
      recordCall(
          startMicros, gateway, new Operation.RefRead(refs), classifyFailure(e), e.toString());
      throw e;
    }
    recordCall(startMicros, gateway, new Operation.RefRead(refs), Outcome.OK, "");
    knownRefs.clear();
    knownRefs.putAll(refs);
    stale = false;
  }

  private void fetchCommit(String ref) throws IOException {
    ObjectId previousId = getKnownId(ref);
    context.sleepUpTo(Duration.ofMillis(500));
    readRefs();
    Gateway gateway = context.selectGateway();
    // The commit of a ref that was deleted meanwhile must remain available.
    boolean deleted = !knownRefs.containsKey(ref);
    ObjectId wantId = deleted ? previousId : getKnownId(ref);
    ObjectId haveId = deleted || context.random().nextInt(10) == 0 ? ObjectId.zeroId() : previousId;
    Operation fetch = new Operation.Fetch(wantId.name());
    long startMicros = context.history().getTimeMicros();
    try {
      gateway.git().fetch(resource.name(), wantId, haveId);
    } catch (IOException e) {
      recordCall(startMicros, gateway, fetch, classifyFetchFailure(e), e.toString());
      throw e;
    }
    recordCall(startMicros, gateway, fetch, Outcome.OK, "");
  }

  private void pushCommit(String ref, int sizeBytes) throws IOException {
    CommitPack commit = createCommit(getKnownId(ref), sizeBytes);
    sendPush(List.of(createWrite(ref, commit.commitId(), false, Map.of())), commit.pack());
  }

  /**
   * Resets {@code refCount} refs to a child of the first ref, in one push that is not atomic. The
   * first ref is never reset, so the final fsck covers its whole history.
   */
  private void forcePush(int refCount) throws IOException {
    CommitPack commit = createCommit(getKnownId(pushedRefs.getFirst()), SMALL_PUSH_BYTES);
    int firstIndex = context.random().nextInt(1, pushedRefs.size() - refCount + 1);
    sendPush(
        pushedRefs.subList(firstIndex, firstIndex + refCount).stream()
            .map(ref -> createWrite(ref, commit.commitId(), knownRefs.containsKey(ref), Map.of()))
            .toList(),
        commit.pack());
  }

  /** Advances the first ref, and creates, updates or deletes each linked ref. */
  private void pushAtomically() throws IOException {
    String ref = pushedRefs.getFirst();
    CommitPack commit = createCommit(getKnownId(ref), SMALL_PUSH_BYTES);
    Map<String, String> linkedRefs =
        Maps.toMap(
            LINKED_REFS,
            name ->
                knownRefs.containsKey(name) && context.random().nextBoolean()
                    ? Operation.ABSENT_REF
                    : commit.commitId().name());
    sendPush(List.of(createWrite(ref, commit.commitId(), false, linkedRefs)), commit.pack());
  }

  private void createOrDeleteTemporaryRef() throws IOException {
    Optional<String> ref =
        knownRefs.keySet().stream()
            .filter(name -> name.startsWith(TEMPORARY_REF_PREFIX))
            .findFirst();
    if (ref.isPresent()) {
      sendPush(
          List.of(createWrite(ref.get(), ObjectId.zeroId(), false, Map.of())), ByteString.EMPTY);
    } else {
      pushCommit(TEMPORARY_REF_PREFIX + UUID.randomUUID(), SMALL_PUSH_BYTES);
    }
  }

  private CommitPack createCommit(ObjectId parentId, int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    context.random().nextBytes(content);
    return CommitPack.create(parentId, ObjectId.zeroId(), content, UUID.randomUUID().toString());
  }

  private RefWrite createWrite(
      String ref, ObjectId newId, boolean force, Map<String, String> linkedRefs) {
    return new RefWrite(ref, getKnownId(ref).name(), newId.name(), force, linkedRefs);
  }

  private void sendPush(List<RefWrite> writes, ByteString pack) throws IOException {
    Map<String, String> newIds = new TreeMap<>();
    for (RefWrite write : writes) {
      newIds.put(write.ref(), write.newId());
      newIds.putAll(write.linkedRefs());
    }
    List<RefCommand> commands = new ArrayList<>();
    newIds.forEach(
        (ref, id) -> commands.add(new RefCommand(ref, getKnownId(ref), ObjectId.fromString(id))));
    boolean atomic = commands.size() > writes.size();
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    stale = true;
    Map<String, String> rejections;
    try {
      rejections =
          gateway
              .git()
              .push(resource.name(), commands, new SmartHttpClient.BufferedPack(pack), atomic);
    } catch (IOException e) {
      writes.forEach(
          write -> recordCall(startMicros, gateway, write, classifyFailure(e), e.toString()));
      throw e;
    }
    for (RefWrite write : writes) {
      String rejection = rejections.get(write.ref());
      Outcome outcome = rejection == null ? Outcome.OK : classifyRejection(rejection);
      recordCall(startMicros, gateway, write, outcome, Strings.nullToEmpty(rejection));
    }
    if (!rejections.isEmpty()) {
      throw new IOException("the push was rejected: " + rejections);
    }
    knownRefs.putAll(newIds);
    knownRefs.values().removeIf(Operation.ABSENT_REF::equals);
    stale = false;
  }

  private ObjectId getKnownId(String ref) {
    return ObjectId.fromString(knownRefs.getOrDefault(ref, Operation.ABSENT_REF));
  }

  static Outcome classifyRejection(String reason) {
    if (reason.contains("may have been applied")) {
      return Outcome.UNKNOWN;
    }
    return reason.contains("does not exist") ? Outcome.NOT_FOUND : Outcome.REFUSED;
  }

  static Outcome classifyFetchFailure(IOException failure) {
    return failure.toString().contains("not our ref") ? Outcome.REFUSED : classifyFailure(failure);
  }

  static Outcome classifyFailure(IOException failure) {
    return failure.toString().contains("returned HTTP 404") ? Outcome.NOT_FOUND : Outcome.UNKNOWN;
  }

  private void recordCall(
      long startMicros, Gateway gateway, Operation operation, Outcome outcome, String detail) {
    context
        .history()
        .recordCall(
            startMicros, resource.getHistoryKey(), gateway.id(), operation, outcome, detail);
  }
}
