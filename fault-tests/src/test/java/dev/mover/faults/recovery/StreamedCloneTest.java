package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clones receive a pack while storage sends it, and survive the exit of that node. */
final class StreamedCloneTest extends RecoveryTestBase {
  private static final String FAILPOINT = "git.fetch.checkpoint.3";

  @Test
  void startedClonesAreFinishedByAMemberThatHasRepacked(@TempDir Path parent) throws Exception {
    String name = "streamed/large";
    gateway.postJson("/repositories", Map.of("name", name, "namespace", source.name()));
    String url = gateway.getRepositoryUrl(name);
    GitClient writer = GitClient.initRepository(parent, url);
    pushVersionsOfLargeFiles(writer);
    String leaderId = source.awaitLeader();
    List<String> memberIds = new ArrayList<>(source.getPeerIds(leaderId));
    memberIds.add(leaderId);
    for (String memberId : memberIds) {
      cluster.getFailpoints(memberId).setAction(FAILPOINT, Action.BLOCK);
    }
    List<GitClient> readers =
        List.of(new GitClient(parent.resolve("first")), new GitClient(parent.resolve("second")));
    List<Process> clones = new ArrayList<>();
    try {
      for (GitClient reader : readers) {
        clones.add(reader.startTracedClone(url));
        clones.getLast().getErrorStream().skipNBytes(1 << 20);
      }
      waitUntil("a member is blocked", () -> !findBlockedMembers(memberIds).isEmpty());
      List<String> blockedIds = findBlockedMembers(memberIds);
      assertThat(blockedIds).as("the clones share one response").hasSize(1);
      runMover("repo gc " + name);

      cluster.killNode(blockedIds.getFirst());

      for (Process clone : clones) {
        try (InputStream pack = clone.getErrorStream()) {
          pack.transferTo(OutputStream.nullOutputStream());
        }
        assertThat(clone.waitFor()).isZero();
      }
    } finally {
      clones.forEach(Process::destroy);
    }
    for (GitClient reader : readers) {
      assertThat(reader.getHead()).isEqualTo(writer.getHead());
      reader.runGit("fsck", "--strict");
    }
  }

  private List<String> findBlockedMembers(List<String> memberIds) {
    return memberIds.stream().filter(id -> cluster.getFailpoints(id).isReached(FAILPOINT)).toList();
  }

  private static void pushVersionsOfLargeFiles(GitClient writer) throws IOException {
    for (int index = 0; index < 12; index++) {
      writer.commitRandomFile(2 << 20);
    }
    writer.runGit("push", "origin", "HEAD");
    try (Stream<Path> files = Files.list(writer.directory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "edit", StandardOpenOption.APPEND);
      }
    }
    writer.runGit("commit", "--all", "--message=Edit");
    writer.runGit("push", "origin", "HEAD");
  }
}
