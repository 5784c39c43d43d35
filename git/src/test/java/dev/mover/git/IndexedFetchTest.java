package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.time.Conditions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Fetches that use the reachability index, or only the changed paths, against git's own walk. */
final class IndexedFetchTest extends RepositoryFixture {
  private static final String INDEX_FILE = "objects/info/commit-graph.mover";
  private static final List<String> FILTERS =
      List.of("", "", "", "blob:none", "tree:0", "tree:2", "blob:limit=300", "object:type=tree");

  private final Random random = new Random(1);
  private final List<String> branches = new ArrayList<>(List.of("main"));
  private int commitCount;

  @Test
  void selectsWhatGitSelectsThroughForcePushesMergesAndRestarts() throws IOException {
    pushCommits(1500);
    storeIndex();
    compareRandomFetches(12);

    for (int round = 0; round < 10; round++) {
      pushCommits(500);
      repository.store.flush();
    }
    int packCount = repository.listPackFiles().size();
    repository.store.runMaintenance(/* pinned= */ false);
    assertThat(repository.listPackFiles()).hasSizeLessThan(packCount);
    compareRandomFetches(12);

    client.runScript("git update-ref refs/heads/main main~400");
    pushCommits(200);
    compareRandomFetches(12);
    repository.store.runMaintenance(/* pinned= */ false);
    repository.restartStore();
    compareRandomFetches(12);
  }

  @Test
  void storedIndexServesACloneWithoutAWalkAfterAMergeAMoveAndARestart() throws IOException {
    pushCommits(1500);
    storeIndex();
    Path firstPack =
        Collections.max(
            repository.listPackFiles(), Comparator.comparingLong(file -> file.toFile().length()));
    assertThat(Files.size(firstPack))
        .as("a pack that is indexed by position")
        .isGreaterThan(1 << 20);
    for (int round = 0; round < 10; round++) {
      pushCommits(500);
      repository.store.flush();
    }
    compareFetch(List.of("main"), List.of(), "");
    repository.store.runMaintenance(/* pinned= */ false);
    assertThat(firstPack).doesNotExist();

    Path destination = temporaryDirectory.resolve("destination");
    new TestSource(repository.store).restoreTo(destination, /* recheckExisting= */ false).close();
    repository.store.close();
    repository.store =
        TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC).orElseThrow();

    compareFetch(List.of("main"), List.of(), "blob:none");
    assertThat(repository.store.needsMaintenance()).as("the clone has built an index").isFalse();
    assertThat(destination.resolve(INDEX_FILE)).isNotEmptyFile();
    repository.store.verifyOverwrittenData();
    new GitClient(destination).runScript("git fsck --connectivity-only; git log -1");
  }

  @Test
  void damagedIndexIsRebuiltAndIsNoFindingOfDamage() throws IOException {
    pushCommits(1500);
    storeIndex();
    Path file = repository.directory.resolve(INDEX_FILE);
    byte[] intact = Files.readAllBytes(file);

    for (int round = 0; round < 8; round++) {
      if (round % 4 == 0) {
        Files.write(file, Arrays.copyOf(intact, random.nextInt(intact.length)));
      } else {
        flipBit(file, Long.BYTES + random.nextInt(round < 4 ? 56 : intact.length - Long.BYTES));
      }
      repository.restartStore();
      repository.store.verifyInFull();
      repository.store.verifyOverwrittenData();
      compareFetch(List.of("main"), List.of(), "");

      assertThat(repository.store.needsMaintenance()).isTrue();
      repository.store.runMaintenance(/* pinned= */ false);
      assertThat(file).hasSize(intact.length);
    }
  }

  @Test
  void smallRepositoryGetsNoFile() throws IOException {
    pushCommits(400);
    repository.store.flush();
    compareFetch(List.of("main"), List.of(), "");

    assertThat(repository.store.needsMaintenance()).isFalse();
    repository.store.runMaintenance(/* pinned= */ false);
    assertThat(repository.directory.resolve("objects/info")).doesNotExist();
  }

  @Test
  void smallFetchReadsNoUnchangedDirectoryAndSendsNoMovedOne() throws IOException {
    client.runScript(
        "mkdir -p old/deep/part unchanged; seq 100 > old/deep/part/file; seq 200 > unchanged/file;"
            + " git add .; git commit -qm first; mkdir -p new/deeper; git mv old/deep/part new/deeper;"
            + " git commit -qm second; git push -q origin main");
    repository.store.flush();
    Path pack = repository.listPackFiles().getFirst();
    String offset =
        client.runScript(
            "git show-index < %s | grep $(git rev-parse HEAD:unchanged) | cut -d' ' -f1"
                .formatted(pack.toString().replaceFirst("pack$", "idx")));
    flipBit(pack, Long.parseLong(offset.strip()) + 4);
    repository.restartStore();

    assertThat(compareFetch(List.of("main"), List.of("main~1"), ""))
        .as("the commit, the root and new; new/deeper equals old/deep")
        .hasSize(3);
  }

  @Test
  void largeCopyFromAnUnchangedDirectoryIsNotSent() throws IOException {
    client.runScript("mkdir unchanged");
    client.commitRandomFile("unchanged/file", 200_000);
    client.runScript(
        "cp unchanged/file copy; git add .; git commit -qm copy; git push -q origin main");

    assertThat(compareFetch(List.of("main"), List.of("main~1"), "")).hasSize(2);
  }

  private void storeIndex() throws IOException {
    repository.store.flush();
    repository.store.runMaintenance(/* pinned= */ false);
    while (!Files.exists(repository.directory.resolve(INDEX_FILE))) {
      Conditions.waitUntil(repository.store::needsMaintenance, Duration.ofMinutes(2));
      assertThat(repository.store.needsMaintenance()).isTrue();
      repository.store.runMaintenance(/* pinned= */ false);
    }
    assertThat(repository.directory.resolve(INDEX_FILE)).isNotEmptyFile();
  }

  /** Adds commits to main and to topic branches, most of which are merged. Every blob is new. */
  private void pushCommits(int count) throws IOException {
    StringBuilder script = new StringBuilder();
    Set<String> started = new HashSet<>();
    for (int index = 0; index < count; index++) {
      boolean isNewBranch = commitCount > 0 && random.nextInt(40) == 0;
      String branch = random.nextBoolean() ? "main" : selectBranch();
      String parent = started.contains(branch) ? "" : "from refs/heads/" + branch + "^0\n";
      if (isNewBranch) {
        parent = parent.isEmpty() ? "from refs/heads/" + branch + "\n" : parent;
        branch = "topic-" + branches.size();
        branches.add(branch);
      }
      started.add(branch);
      script.append(
          "commit refs/heads/%s\ncommitter a <a@example.com> %d +0000\ndata 0\n%s"
              .formatted(branch, 1_000_000 + commitCount, commitCount == 0 ? "" : parent));
      String merged = selectBranch();
      if (random.nextInt(8) == 0 && !merged.equals(branch)) {
        script.append("merge refs/heads/" + merged + (started.contains(merged) ? "\n" : "^0\n"));
      }
      for (int file = 0; file < 2; file++) {
        byte[] content = new byte[20 + random.nextInt(800)];
        random.nextBytes(content);
        script.append(
            "M 100644 inline %d/%d/%d\ndata %d\n%s\n"
                .formatted(
                    random.nextInt(4),
                    random.nextInt(6),
                    random.nextInt(8),
                    2 * content.length,
                    HexFormat.of().formatHex(content)));
      }
      commitCount++;
    }
    Path file = Files.writeString(temporaryDirectory.resolve("import"), script);
    client.runScript("git fast-import --quiet < " + file + "; git push -qf --all origin");
  }

  private String selectBranch() {
    return branches.get(Math.max(0, branches.size() - 1 - random.nextInt(4)));
  }

  private void compareRandomFetches(int count) throws IOException {
    for (int round = 0; round < count; round++) {
      compareFetch(
          round % 2 == 0 ? List.of("main", selectCommit()) : List.of(selectCommit()),
          round % 3 == 0 ? List.of() : List.of(selectCommit(), selectCommit()),
          FILTERS.get(random.nextInt(FILTERS.size())));
    }
  }

  private String selectCommit() throws IOException {
    List<String> commits = client.runScript("git rev-list --all").lines().toList();
    return commits.get(random.nextInt(1 + random.nextInt(commits.size())));
  }

  /** Requires each object that the client lacks exactly once, and no other. */
  private Set<String> compareFetch(List<String> wants, List<String> haves, String filter)
      throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    PacketLines.writeLine(request, "command=fetch");
    request.write("0001".getBytes(ISO_8859_1));
    for (String line : listArguments(wants, haves, filter)) {
      PacketLines.writeLine(request, line);
    }
    PacketLines.writeFlush(request);
    InputStream response =
        new ByteArrayInputStream(
            repository.readResponse(GitRequests.encodeUploadPack(2, request::writeTo)));
    assertThat(PacketLines.readLine(response)).isEqualTo("packfile");
    ByteArrayOutputStream pack = new ByteArrayOutputStream();
    for (byte[] packet; (packet = PacketLines.readPacket(response)) != null; ) {
      pack.write(packet, 1, packet.length - 1);
    }
    Path file = Files.write(temporaryDirectory.resolve("fetched.pack"), pack.toByteArray());
    List<String> sentIds =
        client
            .runScript(
                "git index-pack -o %1$s.idx %1$s > /dev/null; git show-index < %1$s.idx | cut -d' ' -f2; rm -f %1$s.idx"
                    .formatted(file))
            .lines()
            .sorted()
            .toList();

    Set<String> expectedIds = listObjects(wants, filter.isEmpty() ? "" : "--filter=" + filter);
    expectedIds.removeAll(haves.isEmpty() ? Set.of() : listObjects(haves, ""));
    assertThat(sentIds)
        .as("wants %s, haves %s, filter %s", wants, haves, filter)
        .isEqualTo(expectedIds.stream().sorted().toList());
    return expectedIds;
  }

  private List<String> listArguments(List<String> wants, List<String> haves, String filter)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of("ofs-delta", "no-progress"));
    for (String want : wants) {
      lines.add("want " + client.runScript("git rev-parse " + want).strip());
    }
    for (String have : haves) {
      lines.add("have " + client.runScript("git rev-parse " + have).strip());
    }
    if (!filter.isEmpty()) {
      lines.add("filter " + filter);
    }
    lines.add("done");
    return lines;
  }

  private Set<String> listObjects(List<String> tips, String options) throws IOException {
    return new HashSet<>(
        client
            .runScript(
                "git rev-list --objects --no-object-names %s %s"
                    .formatted(options, String.join(" ", tips)))
            .lines()
            .toList());
  }
}
