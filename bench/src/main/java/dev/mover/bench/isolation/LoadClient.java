package dev.mover.bench.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.PackChecker;
import dev.mover.bench.client.PackEncoder;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.BufferedPack;
import dev.mover.bench.client.SmartHttpClient.PackSource;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.cli.api.ApiClient;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/** The requests of the loads. Each throws unless its answer is complete and right. Thread-safe. */
final class LoadClient implements Closeable {
  static final String NAMESPACE = "ns-1";

  private static final String MAIN = "refs/heads/main";
  private static final ObjectId ZERO_ID = ObjectId.zeroId();
  private static final int COMMIT_COUNT = 50_000;
  private static final int FILES_PER_COMMIT = 4;
  private static final int OBJECT_COUNT = COMMIT_COUNT * (FILES_PER_COMMIT + 2);
  private static final int FILE_BYTES = 400;

  private final ApiClient api;
  private final SmartHttpClient git;
  private final Map<String, Map<String, ObjectId>> tipsByName = new ConcurrentHashMap<>();
  private final Map<String, Deque<String>> idleBranchesByName = new ConcurrentHashMap<>();
  private final AtomicInteger branchCount = new AtomicInteger();

  LoadClient(ApiClient api) {
    this.api = api;
    git = new SmartHttpClient(api.getGatewayUrl(), api.getToken(), Duration.ofMinutes(10));
  }

  void createRepository(String name) throws IOException {
    var _ = api.post("/repositories", Map.of("name", name, "namespace", NAMESPACE));
  }

  /** Pushes one commit to a branch that no other push is using. */
  void pushSmallCommit(String name) throws IOException {
    Deque<String> idleBranches =
        idleBranchesByName.computeIfAbsent(name, _ -> new ConcurrentLinkedDeque<>());
    String branch =
        Objects.requireNonNullElseGet(
            idleBranches.poll(), () -> "refs/heads/topic-" + branchCount.incrementAndGet());
    ObjectId parent = getTips(name).getOrDefault(branch, ZERO_ID);
    CommitPack commit = CommitPack.create(parent, ZERO_ID, parent.name().getBytes(UTF_8), branch);
    updateBranch(name, branch, commit.commitId(), commit.pack());
    idleBranches.push(branch);
  }

  /** Pushes 300,000 objects, about 100 MB, to an empty repository. */
  void pushHistory(String name) throws IOException {
    Random random = new Random(1);
    ByteString.Output pack = ByteString.newOutput();
    ObjectId tip = ZERO_ID;
    try (PackEncoder encoder = new PackEncoder(pack, OBJECT_COUNT)) {
      byte[] content = new byte[FILE_BYTES];
      for (int commit = 0; commit < COMMIT_COUNT; commit++) {
        TreeFormatter tree = new TreeFormatter(256);
        for (int file = 0; file < FILES_PER_COMMIT; file++) {
          random.nextBytes(content);
          tree.append("file" + file, FileMode.REGULAR_FILE, encoder.addObject(OBJ_BLOB, content));
        }
        tip = encoder.addCommit(encoder.addObject(OBJ_TREE, tree.toByteArray()), tip, "change");
      }
      encoder.finish();
    }
    updateBranch(name, MAIN, tip, pack.toByteString());
  }

  /** Pushes one blob of zeros, whose validation takes far longer than its transfer. */
  void pushZeros(String name, long sizeBytes) throws IOException {
    ByteString.Output pack = ByteString.newOutput();
    ObjectId tip;
    try (PackEncoder encoder = new PackEncoder(pack, 3)) {
      TreeFormatter tree = new TreeFormatter(64);
      tree.append("disk.img", FileMode.REGULAR_FILE, encoder.addBlobOfZeros(sizeBytes));
      tip = encoder.addCommit(encoder.addObject(OBJ_TREE, tree.toByteArray()), ZERO_ID, "zeros");
      encoder.finish();
    }
    updateBranch(name, MAIN, tip, pack.toByteString());
  }

  void pushRefs(String name, int refCount) throws IOException {
    CommitPack commit = CommitPack.create(ZERO_ID, ZERO_ID, new byte[1], "refs");
    List<RefCommand> commands =
        Lists.transform(
            ContiguousSet.closedOpen(0, refCount).asList(),
            index -> new RefCommand(formatRefName(index), ZERO_ID, commit.commitId()));
    sendPush(name, commands, commit.pack()::writeTo);
  }

  /** Checks the refs of {@link #pushRefs} and every acknowledged commit. */
  void checkRefs(String name, int expectedCount) throws IOException {
    AtomicInteger count = new AtomicInteger();
    Map<String, ObjectId> refs =
        git.listRefs(
            name,
            SmartHttpClient.Service.UPLOAD_PACK,
            ref -> {
              count.addAndGet(ref.startsWith("refs/keep-around/") ? 1 : 0);
              return ref.startsWith("refs/heads/");
            });
    if (count.get() != expectedCount || !refs.equals(getTips(name))) {
      throw new IOException(
          "%s has %s refs and %s; expected %d and %s"
              .formatted(name, count, refs, expectedCount, getTips(name)));
    }
  }

  /** Clones what {@link #pushHistory} pushed. {@code pause} runs once the pack has begun. */
  void cloneHistory(String name, Runnable pause) throws IOException {
    PackChecker checker = new PackChecker(pause);
    git.streamPack(name, getTips(name).getOrDefault(MAIN, ZERO_ID), checker);
    checker.checkPack(OBJECT_COUNT);
  }

  @Override
  public void close() throws IOException {
    git.close();
  }

  private Map<String, ObjectId> getTips(String name) {
    return tipsByName.computeIfAbsent(name, _ -> new ConcurrentHashMap<>());
  }

  private void updateBranch(String name, String branch, ObjectId tip, ByteString pack)
      throws IOException {
    RefCommand command = new RefCommand(branch, getTips(name).getOrDefault(branch, ZERO_ID), tip);
    sendPush(
        name, List.of(command), pack.size() < 1 << 20 ? new BufferedPack(pack) : pack::writeTo);
    getTips(name).put(branch, tip);
  }

  private void sendPush(String name, List<RefCommand> commands, PackSource pack)
      throws IOException {
    Map<String, String> rejections = git.push(name, commands, pack);
    if (!rejections.isEmpty()) {
      throw new IOException(
          "a push to " + name + " was refused: " + rejections.values().iterator().next());
    }
  }

  private static String formatRefName(int index) {
    return "refs/keep-around/" + new ObjectId(0, 0, 0, 0, index).name();
  }
}
