package dev.mover.faults.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.QemuIo;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Git operations and API requests on a cluster without faults. */
class ClientProtocolAcceptanceTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"0", "2"})
  void stockGitPushesAndFetches(String protocolVersion) {
    String name = "protocol/v" + protocolVersion;
    String option = "--config=protocol.version=" + protocolVersion;
    GitClient writer = createRepository(name);
    GitClient mirror = cloneRepository(name, "--mirror", option);
    String firstId = writer.pushCommit(5 << 20); // Past http.postBuffer: a probe, then chunks.
    for (int index = 0; index < 30; index++) {
      writer.runGit("branch", "topic-" + index, writer.commitRandomFile(10));
    }
    writer.runGit("tag", "--annotate", "--message=release", "v1");
    writer.runGit("push", "--atomic", "origin", "refs/heads/*:refs/heads/*", "v1");
    mirror.runGit("fetch"); // More than 1 KiB of wants, which git compresses.
    writer.runGit("reset", "--hard", firstId);
    writer.runGit("branch", "-D", "topic-0");
    writer.runGit("push", "--force", "origin", "main", ":topic-0");
    mirror.runGit("fetch", "--prune");

    assertThat(mirror.runGit("show-ref")).isEqualTo(writer.runGit("show-ref", "--heads", "--tags"));
    mirror.runGit("fsck", "--full");
    cluster.runMover("repo", "set-head", name, "topic-5");
    assertThat(cloneRepository(name, "--depth=1", option).runGit("branch", "--show-current"))
        .isEqualTo("topic-5");
  }

  @Test
  void aDeletedRepositoryAndAClosedVolumeCanBeRestored() {
    GitClient writer = createRepository("restore/repository");
    String commitId = writer.pushCommit(100);
    QemuIo volume = createVolume("restore/volume");
    volume.runCommands("write -P 3 0 64k");

    cluster.runMover("repo", "delete", "restore/repository");
    cluster.runMover("volume", "close", "restore/volume");
    assertThat(writer.tryGit("fetch").assertFailure()).contains("not found");
    volume.tryCommands("read 0 4k").assertFailure();
    cluster.runMover("repo", "restore", "restore/repository");
    cluster.runMover("volume", "reopen", "restore/volume");

    assertThat(cloneRepository("restore/repository").getHead()).isEqualTo(commitId);
    volume.tryCommands("write 0 4k").assertFailure();
    gateway.attachVolume("restore/volume").runCommands("read -P 3 0 64k");
  }

  @Test
  void importRefusesOtherFormatsAndAttachedVolumesAndIsAudited() throws IOException {
    String name = "import/volume";
    byte[] content = new byte[1 << 20];
    Arrays.fill(content, (byte) 5);
    System.arraycopy(new byte[] {'Q', 'F', 'I', (byte) 0xfb}, 0, content, 0, 4);
    String image = Files.write(directory.resolve("disk.img"), content).toString();
    List<String> command = List.of("volume", "import", image, "--name", name, "--format", "raw");
    Function<String, String[]> addOptions =
        options ->
            Stream.concat(command.stream(), Stream.of(options.split(" "))).toArray(String[]::new);

    assertThat(cluster.tryMover("volume", "import", image, "--name", name).assertFailure())
        .contains("qemu-img convert -f qcow2");
    cluster.runMover(addOptions.apply("--namespace ns-1"));
    cluster.runMover(addOptions.apply("--overwrite"));
    QemuIo client = gateway.attachVolume(name);
    client.runCommands("write -P 3 4k 4k");

    assertThat(cluster.tryMover(addOptions.apply("--overwrite")).assertFailure())
        .contains("is attached");
    client.runCommands("read -P 3 4k 4k", "write -P 4 4k 4k");
    cluster.runMover(addOptions.apply("--overwrite --force"));
    client.tryCommands("write 4k 4k").assertFailure();
    gateway.attachVolume(name).runCommands("read -P 5 4k 4k");
    cluster.runMover("volume", "close", name);
    cluster.runMover("volume", "reopen", name);
    cluster.runMover(addOptions.apply("--overwrite"));

    assertThat(
            cluster
                .runMover("audit", "log", "--action=volume.", "--subject", name)
                .findValuesAsText("action"))
        .containsSubsequence(
            "volume.overwrite",
            "volume.close",
            "volume.overwrite",
            "volume.overwrite",
            "volume.import");
  }

  @Test
  void bulkCreateReportsEachItemAndListingsArePaged() {
    List<String> names = IntStream.range(100, 350).mapToObj(index -> "bulk/" + index).toList();
    List<Map<String, String>> items =
        Stream.concat(names.stream(), Stream.of("BULK/100"))
            .map(name -> Map.of("kind", "repository", "name", name))
            .toList();

    JsonNode results =
        gateway.postJson("/resources/bulk-create", Map.of("items", items)).get("items");

    assertThat(
            results
                .valueStream()
                .filter(item -> item.hasNonNull("error"))
                .map(item -> item.get("name").asText()))
        .containsExactly("BULK/100");
    List<String> listedNames = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          gateway.getJson(
              "/repositories?prefix=bulk/&limit=100&cursor=" + URLEncoder.encode(cursor, UTF_8));
      assertThat(page.get("items")).hasSizeLessThanOrEqualTo(100);
      listedNames.addAll(page.get("items").findValuesAsText("name"));
      cursor = page.get("nextCursor").textValue();
    }
    assertThat(listedNames).isEqualTo(names);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | /repositories | {"name": "a", "nmespace": "ns-1"} | 400 | nmespace
          POST | /repositories | {"name": "a", "name": "b"} | 400 | Duplicate
          POST | /repositories | {"name": "a"} {} | 400 | JSON
          POST | /repositories | {"name": 1} | 400 | name
          POST | /repositories | {"name": "../a"} | 400 | name
          POST | /repositories | [] | 400 | object
          POST | /repositories | `` | 400 | name
          POST | /repositories | {"name": "a", "namespace": "absent"} | 404 | absent
          POST | /volumes | {"name": "a", "sizeBytes": 1000} | 400 | 512
          POST | /volumes | {"name": "a", "sizeBytes": 1e30} | 400 | sizeBytes
          POST | /sweeps?dryRun=true | `` | 400 | dryRun
          POST | /sweeps | {"dryRun": "yes"} | 400 | dryRun
          POST | /moves | {"name": "absent", "to": "ns-2"} | 404 | absent
          POST | /moves/absent/cancel | `` | 404 | absent
          POST | /drains | {"namespace": "ns-1", "concurrency": 0} | 400 | concurrency
          POST | /drains | {"namespace": "ns-1", "names": []} | 400 | names
          POST | /drains/ns-1/pause | `` | 404 | ns-1
          POST | /tokens | {"scope": "root", "resource": "*"} | 400 | scope
          GET | /moves?state=FINISHED | `` | 400 | state
          GET | /moves?limit=0 | `` | 400 | limit
          GET | /moves?namespace=%ff | `` | 400 | UTF-8
          GET | /tokens | `` | 405 | POST
          GET | /absent | `` | 404 | absent
          """)
  void aBadApiRequestGetsAnErrorThatNamesTheCause(
      String method, String path, String body, int expectedStatus, String expectedText) {
    HttpResponse<String> response = gateway.sendRequest(method, "/api/v1" + path, body);

    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(response.body()).startsWith("{\"error\"").contains(expectedText);
  }
}
