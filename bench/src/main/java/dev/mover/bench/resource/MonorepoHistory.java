package dev.mover.bench.resource;

import com.google.common.collect.Lists;
import dev.mover.bench.client.PackEncoder;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * Linear component histories that are generated and pushed in parallel, a commit on main that
 * merges them, and refs spread over all commits. The client stores only the packs that it is
 * sending.
 */
final class MonorepoHistory implements RepositoryHistory {
  static final int COMPONENT_COUNT = 4;
  static final int MERGE_OBJECT_COUNT = 2;

  private static final int PACK_BYTES = 300 << 20;
  private static final int REFS_PER_PUSH = 100_000;
  private static final String MAIN_BRANCH = "refs/heads/main";

  private final MonorepoSpec spec;
  private final Path scratchDirectory;
  private final Map<String, ComponentHistory> components = new TreeMap<>();
  private final List<ObjectId> commits = new ArrayList<>();
  private final List<RefCommand> createdRefs = new ArrayList<>();
  private ObjectId rootTree = ObjectId.zeroId();

  MonorepoHistory(MonorepoSpec spec, Path scratchDirectory) {
    this.spec = spec;
    this.scratchDirectory = scratchDirectory;
    SplittableRandom random = new SplittableRandom(spec.seed());
    for (int index = 0; index < COMPONENT_COUNT; index++) {
      components.put(
          "component-" + index, new ComponentHistory(random.split(), spec.getBinaryFileBytes()));
    }
  }

  @Override
  public void pushHistory(Pusher pusher) throws IOException {
    List<Map.Entry<String, ComponentHistory>> entries = List.copyOf(components.entrySet());
    ParallelTasks.runAll(
        entries,
        COMPONENT_COUNT,
        entry ->
            pushComponent(
                pusher,
                Constants.R_HEADS + entry.getKey(),
                entry.getValue(),
                (spec.commitCount() - 1 + entries.indexOf(entry)) / COMPONENT_COUNT));
    components.forEach(
        (name, component) -> {
          commits.addAll(component.getCommits());
          createdRefs.add(
              new RefCommand(Constants.R_HEADS + name, ObjectId.zeroId(), component.getTip()));
        });
    pushMerge(pusher);
    pushRefs(pusher);
  }

  @Override
  public List<ObjectId> getCommits() {
    return Collections.unmodifiableList(commits);
  }

  @Override
  public ObjectId getRootTree() {
    return rootTree;
  }

  @Override
  public ReadBack readBack(
      GitAccess access, String repository, List<TrackedBranch> branches, Path cloneParent)
      throws IOException {
    Map<String, ObjectId> refs =
        access
            .selectClient()
            .listRefs(
                repository,
                SmartHttpClient.Service.UPLOAD_PACK,
                name -> name.startsWith(Constants.R_REFS));
    return new RepositoryVerifier(access, repository, createdRefs, branches)
        .compareRefs(refs)
        .combineWith(
            new PartialCloneVerifier(access.stockGit(), repository, commits.size())
                .verifyClone(cloneParent));
  }

  /** A pack is spooled because the command that precedes it names its last commit. */
  private void pushComponent(
      Pusher pusher, String refName, ComponentHistory component, int commitCount)
      throws IOException {
    while (component.getCommits().size() < commitCount) {
      ObjectId oldTip = component.getTip();
      Path packFile = Files.createTempFile(scratchDirectory, "import", ".pack");
      try {
        try (OutputStream output =
            new BufferedOutputStream(
                Files.newOutputStream(packFile, StandardOpenOption.WRITE), 1 << 20)) {
          component.writeNextPack(
              output,
              Math.min(
                  PACK_BYTES / spec.getCommitBytes(), commitCount - component.getCommits().size()));
        }
        pusher.sendPush(
            List.of(new RefCommand(refName, oldTip, component.getTip())),
            output -> Files.copy(packFile, output));
      } finally {
        Files.delete(packFile);
      }
    }
  }

  private void pushMerge(Pusher pusher) throws IOException {
    TreeFormatter tree = new TreeFormatter();
    components.forEach(
        (name, component) -> tree.append(name, FileMode.TREE, component.getRootTree()));
    ByteArrayOutputStream pack = new ByteArrayOutputStream();
    try (PackEncoder encoder = new PackEncoder(pack, MERGE_OBJECT_COUNT)) {
      rootTree = encoder.addObject(Constants.OBJ_TREE, tree.toByteArray());
      commits.add(
          encoder.addCommit(
              rootTree,
              components.values().stream().map(ComponentHistory::getTip).toList(),
              "Merge the components"));
      encoder.finish();
    }
    createdRefs.add(new RefCommand(MAIN_BRANCH, ObjectId.zeroId(), commits.getLast()));
    pusher.sendPush(List.of(createdRefs.getLast()), pack::writeTo);
  }

  private void pushRefs(Pusher pusher) throws IOException {
    List<RefCommand> commands =
        IntStream.range(createdRefs.size(), spec.refCount())
            .mapToObj(
                index ->
                    new RefCommand(
                        formatRefName(index),
                        ObjectId.zeroId(),
                        commits.get(index % commits.size())))
            .toList();
    for (List<RefCommand> batch : Lists.partition(commands, REFS_PER_PUSH)) {
      pusher.sendPush(batch, MonorepoHistory::writeEmptyPack);
    }
    createdRefs.addAll(commands);
  }

  private static String formatRefName(int index) {
    return index % 10 == 0 ? "refs/tags/build-" + index : "refs/pull/" + index + "/head";
  }

  private static void writeEmptyPack(OutputStream output) throws IOException {
    try (PackEncoder encoder = new PackEncoder(output, 0)) {
      encoder.finish();
    }
  }
}
