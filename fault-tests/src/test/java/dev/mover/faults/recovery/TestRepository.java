package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Pushes each commit to a new branch with stock git. Thread-safe. */
final class TestRepository implements TestResource {
  private static final String FOREIGN_REF = "refs/heads/foreign";

  private final String name;
  private final Path directory;
  private final String url;
  private final GitClient git;
  private final List<String> acknowledgedRefs = new ArrayList<>();
  private int pushCount;

  TestRepository(GatewayClient gateway, Path directory, String name, String namespace) {
    this.name = name;
    this.directory = directory;
    gateway.postJson("/repositories", Map.of("name", name, "namespace", namespace));
    url = gateway.getRepositoryUrl(name);
    git = GitClient.initRepository(directory, url);
    git.runGit("config", "core.compression", "0");
  }

  private TestRepository(GatewayClient gateway, String name, TestRepository original) {
    this.name = name;
    directory = original.directory;
    url = gateway.getRepositoryUrl(name);
    git = GitClient.initRepository(directory, url);
    acknowledgedRefs.addAll(original.acknowledgedRefs);
    pushCount = original.pushCount;
  }

  @Override
  public synchronized TestRepository openCopy(GatewayClient gateway, String copyName) {
    return new TestRepository(gateway, copyName, this);
  }

  @Override
  public Kind getKind() {
    return Kind.REPOSITORY;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean tryWrite() {
    return pushCommit(100).exitStatus() == 0;
  }

  @Override
  public void writeData(int sizeBytes) {
    pushCommit(sizeBytes).assertSuccess();
  }

  @Override
  public synchronized void writeUnrecordedData() {
    var _ = git.commitRandomFile(4096);
    git.tryGit("push", "origin", "HEAD:refs/heads/unrecorded").assertSuccess();
  }

  /** Deletes the ref of the push with {@code index}, whose commit the later pushes still reach. */
  synchronized void deletePushedRef(int index) {
    String ref = "refs/heads/push-" + index;
    git.runGit("push", "origin", ":" + ref);
    acknowledgedRefs.removeIf(line -> line.endsWith(" " + ref));
  }

  synchronized Processes.Result pushCommit(int sizeBytes) {
    String commitId = git.commitRandomFile(sizeBytes);
    String ref = "refs/heads/push-" + pushCount++;
    Processes.Result result = git.tryGit("push", "origin", "HEAD:" + ref);
    if (result.exitStatus() == 0) {
      acknowledgedRefs.add(commitId + " " + ref);
    }
    return result;
  }

  @Override
  public synchronized void assertContent() throws IOException {
    GitClient mirror = GitClient.cloneRepository(directory, url, "--mirror");
    assertThat(mirror.runGit("show-ref").lines()).containsAll(acknowledgedRefs);
    DurableFiles.deleteRecursively(mirror.directory());
  }

  @Override
  public synchronized boolean isReplicaComplete(Path replica) {
    GitClient files = new GitClient(replica);
    return Set.copyOf(files.tryGit("--bare", "show-ref").stdout().lines().toList())
            .containsAll(acknowledgedRefs)
        && files.tryGit("--bare", "fsck", "--full").exitStatus() == 0;
  }

  @Override
  public void corruptReplica(Path replica) throws IOException {
    corruptReplica(replica, Files.size(findLargestPack(replica)) / 2);
  }

  @Override
  public void corruptReplica(Path replica, long offset) throws IOException {
    TestResource.invertByte(findLargestPack(replica), offset);
  }

  static Path findLargestPack(Path replica) throws IOException {
    return Collections.max(
        MoreFiles.listFiles(replica.resolve("objects/pack")),
        Comparator.comparingLong(file -> file.toFile().length()));
  }

  @Override
  public void addForeignWrite(Path replica) {
    new GitClient(replica).runGit("--bare", "update-ref", FOREIGN_REF, "refs/heads/push-0");
  }

  @Override
  public boolean hasForeignWrite(Path replica) {
    return new GitClient(replica).tryGit("--bare", "show-ref", FOREIGN_REF).exitStatus() == 0;
  }
}
