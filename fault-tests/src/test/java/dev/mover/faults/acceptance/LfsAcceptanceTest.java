package dev.mover.faults.acceptance;

import static dev.mover.faults.fixture.LfsHttpClient.computeOid;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.RateLimiter;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.LfsHttpClient;
import dev.mover.faults.fixture.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LfsAcceptanceTest extends ConvergenceTestBase {
  private static final int[] OBJECT_SIZES = {100, 200 << 10, 3 * MIB, 20};

  @Test
  void stockClientsPushAndCloneThroughADrainThatLosesBothLeaders() throws IOException {
    String name = "lfs/drained";
    GitClient writer = createRepository(name);
    writer.runGit("lfs", "install", "--local");
    writer.runGit("lfs", "track", "*-*");
    writer.runGit("add", ".gitattributes");
    writer.pushCommit(40 * MIB);
    try (BackgroundClient pushes =
            new BackgroundClient(
                index -> writer.pushCommit(OBJECT_SIZES[index % OBJECT_SIZES.length]));
        BackgroundClient clones = new BackgroundClient(_ -> cloneWithObjects(name))) {
      pushes.awaitProgress();
      gateway.postJson(
          "/drains",
          Map.of("namespace", "ns-1", "names", List.of(name), "maxBytesPerSecond", MIB / 4));
      for (String namespace : List.of("ns-1", "ns-2")) {
        JsonNode leader = cluster.awaitLeader(namespace);
        cluster.killNodes(List.of(leader));
        pushes.awaitProgress();
        cluster.runMover("cluster", "start-node", leader.get("id").asText());
      }
      cluster.runMover("drain", "update", "ns-1", "--max-bandwidth", "0");
      Polling.waitUntil("the repository has moved", () -> getNamespace(name).equals("ns-2"));
      pushes.awaitProgress();
      clones.awaitProgress();
    }
    awaitDeletionOfOldCopy(name);

    GitClient clone = cloneWithObjects(name);
    assertThat(clone.getHead()).isEqualTo(writer.getHead());
    for (String file : writer.runGit("lfs", "ls-files", "--name-only").lines().toList()) {
      assertThat(Files.mismatch(clone.directory().resolve(file), writer.directory().resolve(file)))
          .isNegative();
    }
    assertThat(writer.runGit("cat-file", "blob", "HEAD:" + getLastFile(writer)))
        .startsWith("version https://git-lfs");
  }

  /** Objects of 64 KiB travel in the log, and those of 2 MiB as payloads. */
  @ParameterizedTest
  @CsvSource({"64, 4", "2048, 4"})
  void moveConvergesUnderUploadsThatNeverPause(int objectKib, int writerCount) throws IOException {
    LfsHttpClient client = createServer("lfs/steady-" + objectKib);
    client.uploadObject(generateBytes(30 * MIB));
    Queue<String> oids = new ConcurrentLinkedQueue<>();
    // The rate only bounds the test's disk usage: it is twice the move's bandwidth.
    RateLimiter offeredKib = RateLimiter.create(20 << 10);
    List<Writer> writers = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      writers.add(
          _ -> {
            offeredKib.acquire(objectKib);
            oids.add(client.uploadObject(generateBytes(objectKib << 10)));
          });
    }

    assertThat(moveUnderWrites(client.name(), 10 * MIB, OptionalInt.empty(), writers)).isNotEmpty();

    for (String oid : oids) {
      assertThat(computeOid(downloadObject(client, oid))).isEqualTo(oid);
    }
  }

  @Test
  void transfersThatStartBeforeAMoveFinishAfterIt() throws IOException {
    LfsHttpClient client = createServer("lfs/across");
    // More than one read of storage, so the download also continues at the new copy.
    byte[] stored = generateBytes(140 * MIB);
    byte[] content = generateBytes(3 * MIB);
    String storedOid = client.uploadObject(stored);
    PipedInputStream body = new PipedInputStream(MIB);
    CompletableFuture<HttpResponse<String>> upload;
    try (OutputStream output = new PipedOutputStream(body);
        InputStream download = client.openDownload(storedOid).body()) {
      upload =
          client.startUpload(
              computeOid(content), HttpRequest.BodyPublishers.ofInputStream(() -> body));
      output.write(content, 0, 2 * MIB);
      byte[] start = download.readNBytes(MIB);

      awaitSwitch(startMove(client.name()));

      output.write(content, 2 * MIB, MIB);
      assertThat(computeOid(Bytes.concat(start, download.readAllBytes()))).isEqualTo(storedOid);
    }
    assertThat(upload.join().statusCode()).isEqualTo(200);
    awaitDeletionOfOldCopy(client.name());
    assertThat(downloadObject(client, computeOid(content))).isEqualTo(content);
  }

  @Test
  void downloadSurvivesDamageOnTheLeaderAndAFollower() throws IOException {
    LfsHttpClient client = createServer("lfs/damaged");
    byte[] content = generateBytes(4 * MIB);
    String oid = client.uploadObject(content);
    List<Path> packs = new ArrayList<>();
    for (Path replica : cluster.getReplicaPaths("repo", client.name(), "ns-1")) {
      try (Stream<Path> files = Files.list(replica.resolve("objects/pack"))) {
        packs.addAll(files.filter(file -> file.toString().endsWith(".pack")).toList());
      }
    }
    assertThat(packs).hasSize(3);
    Path leaderDirectory = Path.of(cluster.awaitLeader("ns-1").get("dataDirectory").asText());
    packs.sort(Comparator.comparing(pack -> !pack.startsWith(leaderDirectory)));
    byte[] intactPack = Files.readAllBytes(packs.getLast());
    for (Path pack : packs.subList(0, 2)) {
      try (RandomAccessFile file = new RandomAccessFile(pack.toFile(), "rw")) {
        file.seek(2 * MIB);
        file.write(new byte[100]);
      }
    }

    Polling.waitUntil(
        "a download has found the damage, and the leader's replica is repaired",
        () -> {
          assertThat(computeOid(downloadObject(client, oid))).isEqualTo(oid);
          return hasContent(packs.getFirst(), intactPack);
        });
  }

  @Test
  void batchAndTransfersFollowTheSpecification() throws IOException {
    LfsHttpClient client = createServer("lfs/protocol");
    byte[] content = generateBytes(600 << 10);
    String oid = computeOid(content);
    assertThat(client.sendBatch("download", oid, content.length).at("/error/code").asInt())
        .isEqualTo(404);
    assertThat(client.sendBatch("upload", oid, 17L << 30).at("/error/message").asText())
        .contains("size limit of 16");
    assertThat(client.tryUpload(oid, generateBytes(content.length)).statusCode()).isEqualTo(400);
    assertThat(client.openDownload(oid).statusCode()).isEqualTo(404);
    assertThat(client.sendBatch("upload", oid, content.length).at("/actions/upload/href").asText())
        .isEqualTo(gateway.url() + "/lfs/protocol.git/info/lfs/objects/" + oid);

    client.uploadObject(content);

    assertThat(client.sendBatch("upload", oid, content.length).has("actions")).isFalse();
    assertThat(client.sendBatch("upload", oid, 5).at("/error/code").asInt()).isEqualTo(422);
    assertThat(downloadObject(client, client.uploadObject(new byte[0]))).isEmpty();
    HttpResponse<InputStream> range = client.openDownload(oid, "Range", "bytes=1000-499999");
    assertThat(range.statusCode()).isEqualTo(206);
    assertThat(range.headers().firstValue("Content-Range"))
        .contains("bytes 1000-499999/" + content.length);
    assertThat(range.body().readAllBytes()).isEqualTo(Arrays.copyOfRange(content, 1000, 500_000));
    assertThat(client.openDownload(oid, "Range", "bytes=700000-").statusCode()).isEqualTo(416);
  }

  @Test
  void tokensAndThePolicyLimitEveryRequest() throws IOException {
    LfsHttpClient admin = createServer("lfs/private");
    LfsHttpClient other = createServer("lfs/other");
    String oid = admin.uploadObject(generateBytes(100));
    byte[] content = generateBytes(100);
    GatewayClient writer = gateway.createToken("write", "*");
    String authorization =
        new LfsHttpClient(writer, admin.name())
            .sendBatch("download", oid, 100)
            .at("/actions/download/header/Authorization")
            .asText();
    GatewayClient granted = gateway.withToken(authorization.substring("Bearer ".length()));
    LfsHttpClient reader = new LfsHttpClient(granted, admin.name());

    assertThat(computeOid(downloadObject(reader, oid))).isEqualTo(oid);
    assertThat(reader.tryBatch("upload", oid, 100).statusCode()).isEqualTo(403);
    assertThat(reader.tryUpload(computeOid(content), content).statusCode()).isEqualTo(403);
    assertThat(new LfsHttpClient(granted, other.name()).tryBatch("download", oid, 100).statusCode())
        .isEqualTo(404);
    assertThat(other.openDownload(oid).statusCode()).isEqualTo(404);
    assertThat(
            new LfsHttpClient(gateway.withToken(null), admin.name())
                .tryBatch("download", oid, 100)
                .headers()
                .firstValue("LFS-Authenticate"))
        .isPresent();
    gateway.postJson("/tokens/revoke", Map.of("token", String.valueOf(writer.token())));
    Polling.waitUntil("the revocation applies", () -> reader.openDownload(oid).statusCode() == 401);

    cluster.runMover("repo", "policy", admin.name(), "--read-only");
    assertThat(admin.tryBatch("upload", computeOid(content), 100).body()).contains("read-only");
    assertThat(admin.tryUpload(computeOid(content), content).statusCode()).isEqualTo(403);
    assertThat(admin.openDownload(computeOid(content)).statusCode()).isEqualTo(404);
    assertThat(computeOid(downloadObject(admin, oid))).isEqualTo(oid);
  }

  private LfsHttpClient createServer(String name) {
    gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1"));
    return new LfsHttpClient(gateway, name);
  }

  private GitClient cloneWithObjects(String name) {
    GitClient clone = cloneRepository(name);
    clone.runGit("lfs", "install", "--local");
    clone.runGit("lfs", "pull");
    clone.runGit("lfs", "fsck");
    return clone;
  }

  private static String getLastFile(GitClient client) {
    return client.runGit("show", "--name-only", "--format=", "HEAD");
  }

  private void awaitDeletionOfOldCopy(String name) {
    Polling.waitUntil(
        "the old copy is deleted",
        () -> {
          cluster.runMover("sweep", "run");
          return cluster.getReplicaPaths("repo", name, "ns-1").isEmpty();
        });
  }

  private static byte[] downloadObject(LfsHttpClient client, String oid) {
    HttpResponse<InputStream> response = client.openDownload(oid);
    assertThat(response.statusCode()).isEqualTo(200);
    try (InputStream body = response.body()) {
      return body.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasContent(Path file, byte[] expected) {
    try {
      return Arrays.equals(Files.readAllBytes(file), expected);
    } catch (IOException e) {
      return false; // A repair is replacing it.
    }
  }
}
