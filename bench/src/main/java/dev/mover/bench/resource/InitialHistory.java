package dev.mover.bench.resource;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.client.ObjectSink;
import dev.mover.bench.client.PackEncoder;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * The generated history that a repository starts with: each commit adds one directory of files. It
 * is a function of the seed, so it is generated once for its ids and again to stream its pack.
 */
final class InitialHistory implements WorkloadHistory {
  private static final int FILES_PER_COMMIT = 16;
  private static final int MAX_COMMIT_COUNT = 256;
  private static final int TYPICAL_FILE_BYTES = 2048;

  private final long seed;
  private final int fileCount;
  private final int fileBytes;
  private final int refCount;
  private final double incompressibleFraction;
  private final Supplier<ObjectIds> objectIds = Suppliers.memoize(this::computeObjectIds);

  private record ObjectIds(List<ObjectId> commits, List<ObjectId> directories, ObjectId rootTree) {}

  InitialHistory(long seed, long packedBytes, int refCount, double incompressibleFraction) {
    this.seed = seed;
    this.refCount = refCount;
    this.incompressibleFraction = incompressibleFraction;
    fileCount =
        Math.clamp(packedBytes / TYPICAL_FILE_BYTES, 1, FILES_PER_COMMIT * MAX_COMMIT_COUNT);
    fileBytes = Math.toIntExact(Math.max(64, packedBytes / fileCount));
  }

  @Override
  public List<ObjectId> getCommits() {
    return objectIds.get().commits();
  }

  @Override
  public ObjectId getRootTree() {
    return objectIds.get().rootTree();
  }

  @Override
  public void pushHistory(Pusher pusher) throws IOException {
    pusher.sendPush(createRefCommands(), this::writePack);
  }

  @Override
  public List<ObjectId> getInheritedTrees() {
    List<ObjectId> directories = objectIds.get().directories();
    return directories.subList(0, directories.size() - 1);
  }

  /** Returns the commands that create the main branch, and tags spread over its commits. */
  @Override
  public List<RefCommand> createRefCommands() {
    List<ObjectId> commits = getCommits();
    List<RefCommand> commands = new ArrayList<>();
    commands.add(new RefCommand("refs/heads/main", ObjectId.zeroId(), commits.getLast()));
    for (int index = 1; index < refCount; index++) {
      commands.add(
          new RefCommand(
              "refs/tags/build-" + index, ObjectId.zeroId(), commits.get(index % commits.size())));
    }
    return commands;
  }

  void writePack(OutputStream output) throws IOException {
    try (PackEncoder encoder = new PackEncoder(output, fileCount + 3 * getCommits().size())) {
      generateObjects(encoder);
      encoder.finish();
    }
  }

  private ObjectIds computeObjectIds() {
    try {
      return generateObjects(ObjectSink::computeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @CanIgnoreReturnValue
  private ObjectIds generateObjects(ObjectSink sink) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<ObjectId> commits = new ArrayList<>();
    List<ObjectId> directories = new ArrayList<>();
    TreeFormatter root = new TreeFormatter();
    ObjectId rootTree = ObjectId.zeroId();
    ObjectId commit = ObjectId.zeroId();
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex += FILES_PER_COMMIT) {
      String name = String.format(Locale.ROOT, "module-%03d", commits.size());
      directories.add(
          generateDirectory(sink, random, Math.min(FILES_PER_COMMIT, fileCount - fileIndex)));
      root.append(name, FileMode.TREE, directories.getLast());
      rootTree = sink.addObject(Constants.OBJ_TREE, root.toByteArray());
      commit = sink.addCommit(rootTree, commit, "Add " + name);
      commits.add(commit);
    }
    return new ObjectIds(commits, directories, rootTree);
  }

  private ObjectId generateDirectory(ObjectSink sink, RandomGenerator random, int entryCount)
      throws IOException {
    TreeFormatter tree = new TreeFormatter();
    for (int index = 0; index < entryCount; index++) {
      byte[] content =
          random.nextDouble() < incompressibleFraction
              ? FileContents.generateIncompressible(random, fileBytes)
              : FileContents.generateText(random, fileBytes);
      tree.append(
          "file-" + (char) ('a' + index),
          FileMode.REGULAR_FILE,
          sink.addObject(Constants.OBJ_BLOB, content));
    }
    return sink.addObject(Constants.OBJ_TREE, tree.toByteArray());
  }
}
