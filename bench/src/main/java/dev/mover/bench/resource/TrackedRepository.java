package dev.mover.bench.resource;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.bench.client.SmartHttpClient.Service;
import dev.mover.bench.resource.TrackedResource.Identity;
import dev.mover.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Pushes to and reads from one repository. Concurrent pushes use different branches. */
public final class TrackedRepository implements TrackedResource {
  private static final int MAX_CONCURRENT_PUSHES = 64;
  private static final Duration BRANCH_TIMEOUT = Duration.ofSeconds(30);

  /** The size of a one-commit pack without its blob. */
  private static final int PACK_OVERHEAD_BYTES = 280;

  /** Larger changes are binary files. */
  private static final int MAX_TEXT_BYTES = 8192;

  private static final int MIN_BLOB_BYTES = 32;
  private static final String MAIN_BRANCH = "refs/heads/main";

  /** {@code inheritedTrees} are the trees that {@code commit} shares with its ancestors. */
  private record CommitRange(ObjectId parent, ObjectId commit, List<ObjectId> inheritedTrees) {}

  private final Identity identity;
  private final long initialBytes;
  private final RepositoryHistory history;
  private final GitAccess access;
  private final LongAdder pushedBytes = new LongAdder();
  private final Semaphore pushPermits = new Semaphore(MAX_CONCURRENT_PUSHES, true);
  private final Deque<TrackedBranch> idleBranches = new ConcurrentLinkedDeque<>();
  private final List<TrackedBranch> branches = new ArrayList<>();
  private volatile @Nullable CommitRange latestPush;
  private volatile @Nullable String wrongAnswer;
  private String branchPrefix = "refs/heads/load-";

  public TrackedRepository(
      Identity identity,
      Workload.RepositoryGroup group,
      long initialBytes,
      long seed,
      GitAccess access) {
    this(
        identity,
        initialBytes,
        new InitialHistory(seed, initialBytes, group.refCount(), group.incompressibleFraction()),
        access);
  }

  TrackedRepository(
      Identity identity, long initialBytes, RepositoryHistory history, GitAccess access) {
    this.identity = identity;
    this.initialBytes = initialBytes;
    this.history = history;
    this.access = access;
  }

  /** The import keeps the packs that it is sending in {@code scratchDirectory}. */
  public static TrackedRepository createMonorepo(
      Identity identity, MonorepoSpec spec, Path scratchDirectory, GitAccess access) {
    return new TrackedRepository(
        identity, spec.sizeBytes(), new MonorepoHistory(spec, scratchDirectory), access);
  }

  @Override
  public Identity getIdentity() {
    return identity;
  }

  @Override
  public long getInitialBytes() {
    return initialBytes;
  }

  /** Returns the approximate size, generated pushes included. */
  long getSizeBytes() {
    return initialBytes + pushedBytes.sum();
  }

  @Override
  public void importContent() throws IOException {
    history.pushHistory(
        (commands, pack) ->
            access
                .retryPolicy()
                .runWithRetries(
                    () ->
                        checkAccepted(
                            access
                                .selectClient()
                                .pushWithKeepalives(identity.name(), commands, pack))));
  }

  /** Computes or reads the ids of the imported history, which would delay the first operation. */
  void loadHistory() {
    var _ = history.getCommits();
  }

  private CommitRange getImportedRange() {
    List<ObjectId> commits = history.getCommits();
    return new CommitRange(
        commits.size() > 1 ? commits.get(commits.size() - 2) : ObjectId.zeroId(),
        commits.getLast(),
        ((WorkloadHistory) history).getInheritedTrees());
  }

  /** Reads the ref advertisement, then pushes one commit in a pack of about {@code packBytes}. */
  public void pushCommit(int packBytes, long seed) throws IOException {
    pushCommit(packBytes, seed, /* readAdvertisement= */ true);
  }

  public void pushCommit(int packBytes, long seed, boolean readAdvertisement) throws IOException {
    int blobBytes = Math.max(MIN_BLOB_BYTES, packBytes - PACK_OVERHEAD_BYTES);
    SplittableRandom random = new SplittableRandom(seed);
    byte[] content =
        blobBytes > MAX_TEXT_BYTES
            ? FileContents.generateIncompressible(random, blobBytes)
            : FileContents.generateText(random, blobBytes);
    if (!Uninterruptibles.tryAcquireUninterruptibly(pushPermits, BRANCH_TIMEOUT)) {
      throw new IOException(
          "all %d branches of %s stayed busy".formatted(MAX_CONCURRENT_PUSHES, identity.name()));
    }
    try {
      pushContent(content, readAdvertisement);
    } finally {
      pushPermits.release();
    }
  }

  @Override
  public void writeProbe() throws IOException {
    pushContent(
        FileContents.generateIncompressible(ThreadLocalRandom.current(), MIN_BLOB_BYTES),
        /* readAdvertisement= */ false);
  }

  /** Lists the refs and checks main, which no writer changes after the import. */
  public void listRefs() throws IOException {
    ObjectId advertised =
        access
            .listRefs(identity.name(), MAIN_BRANCH::equals)
            .getOrDefault(MAIN_BRANCH, ObjectId.zeroId());
    ObjectId expected = history.getCommits().getLast();
    if (!advertised.equals(expected)) {
      wrongAnswer =
          "%s: %s was advertised as %s; expected %s"
              .formatted(identity.name(), MAIN_BRANCH, advertised.name(), expected.name());
    }
  }

  /** Lists the refs, fetches as a client that lacks only the latest commit, and checks the pack. */
  public void fetchLatestCommit() throws IOException {
    CommitRange range = Objects.requireNonNullElseGet(latestPush, this::getImportedRange);
    listRefs();
    List<ObjectId> tips = List.of(range.commit());
    List<ObjectId> boundary = new ArrayList<>(range.inheritedTrees());
    boundary.add(range.parent());
    PackVerifier.findDefect(access.fetchPack(identity.name(), tips, range.parent()), tips, boundary)
        .ifPresent(defect -> wrongAnswer = identity.name() + ": " + defect);
  }

  /** Lists the refs, fetches the latest commit with a depth of 1, and checks the pack. */
  public void cloneLatestCommit() throws IOException {
    CommitRange range = Objects.requireNonNullElseGet(latestPush, this::getImportedRange);
    listRefs();
    PackVerifier.findDefect(
            access.fetchShallowPack(identity.name(), range.commit()),
            List.of(range.commit()),
            List.of(range.parent()))
        .ifPresent(defect -> wrongAnswer = identity.name() + ": " + defect);
  }

  /** Clones the repository into {@code directory} for a writer with a branch of its own. */
  public StockGitWriter createStockGitWriter(Path directory) throws IOException {
    Files.createDirectories(directory);
    access
        .stockGit()
        .run(
            directory,
            "clone",
            "--quiet",
            "--no-tags",
            "--single-branch",
            "--branch=main",
            access.stockGit().getRepositoryUrl(identity.name()),
            "clone");
    return new StockGitWriter(access, identity.name(), directory.resolve("clone"), createBranch());
  }

  @Override
  public synchronized ReadBack readBack(Path scratchDirectory) throws IOException {
    return getWrongAnswers()
        .combineWith(history.readBack(access, identity.name(), branches, scratchDirectory));
  }

  public synchronized boolean hasPushAttempts() {
    return !branches.isEmpty();
  }

  /** Like {@link #readBack}, for a workload's repository that fits in memory. */
  synchronized ReadBack readBackInMemory() {
    List<RefCommand> importedRefs = ((WorkloadHistory) history).createRefCommands();
    return getWrongAnswers()
        .combineWith(
            new RepositoryVerifier(access, identity.name(), importedRefs, branches)
                .verifyInMemory());
  }

  /** Returns the last wrong answer to the traffic, if any, as an error. */
  ReadBack getWrongAnswers() {
    return new ReadBack(0, 0, Stream.ofNullable(wrongAnswer).toList());
  }

  synchronized void setBranchPrefix(String prefix) {
    branchPrefix = prefix;
  }

  private synchronized TrackedBranch createBranch() {
    branches.add(new TrackedBranch(branchPrefix + branches.size()));
    return branches.getLast();
  }

  private void pushContent(byte[] content, boolean readAdvertisement) throws IOException {
    TrackedBranch branch =
        Objects.requireNonNullElseGet(idleBranches.pollFirst(), this::createBranch);
    advanceBranch(branch, content, readAdvertisement);
    idleBranches.addFirst(branch);
  }

  private void advanceBranch(TrackedBranch branch, byte[] content, boolean readAdvertisement)
      throws IOException {
    ObjectId tip = branch.getTip();
    ObjectId parent = tip.equals(ObjectId.zeroId()) ? history.getCommits().getLast() : tip;
    CommitPack commit =
        CommitPack.create(parent, history.getRootTree(), content, "Update " + branch.getRefName());
    pushedBytes.add(PACK_OVERHEAD_BYTES + (long) content.length);
    branch.recordAttempt(commit.commitId());
    access
        .retryPolicy()
        .runWithRetries(
            () -> {
              if (readAdvertisement) {
                checkAdvertisement(branch);
              }
              checkAccepted(
                  access
                      .selectClient()
                      .push(
                          identity.name(),
                          List.of(new RefCommand(branch.getRefName(), tip, commit.commitId())),
                          new SmartHttpClient.BufferedPack(commit.pack())));
            });
    branch.acknowledgeAttempt();
    latestPush = new CommitRange(parent, commit.commitId(), List.of(history.getRootTree()));
  }

  private void checkAdvertisement(TrackedBranch branch) throws IOException {
    String refName = branch.getRefName();
    ObjectId advertised =
        access
            .selectClient()
            .listRefs(identity.name(), Service.RECEIVE_PACK, refName::equals)
            .getOrDefault(refName, ObjectId.zeroId());
    if (!branch.isPermittedValue(advertised)) {
      wrongAnswer =
          "%s: stale read: %s was advertised as %s after %s was acknowledged"
              .formatted(identity.name(), refName, advertised.name(), branch.getTip().name());
    }
  }

  private void checkAccepted(Map<String, String> rejections) throws IOException {
    if (!rejections.isEmpty()) {
      throw new IOException(
          "a push to %s was rejected: %s"
              .formatted(identity.name(), rejections.entrySet().iterator().next()));
    }
  }
}
