package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.store.GitResourceStore;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Change;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.Payload;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import dev.mover.storage.spi.WriteDecision;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import org.slf4j.LoggerFactory;

/** One replica behind a minimal smart HTTP server, with the log of its changes. */
final class TestRepository implements PayloadFiles, AutoCloseable {
  static final ResourceSpec SPEC =
      ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY).build();
  static final GitResourceStore RESOURCE_STORE = new GitResourceStore();
  static final Author USER = Author.newBuilder().setSubject("user").setStartsReflog(true).build();
  static final Author ADMIN = USER.toBuilder().setSubject("admin").setIsAdmin(true).build();

  final Path directory;
  final Path payloadDirectory;
  final List<Change> changes = new ArrayList<>();
  final String url;
  volatile CopyStore store;
  volatile Author author = USER;
  volatile ReadFallback fallback = ReadFallback.NONE;
  volatile Callable<?> replicationListener = () -> 0;
  private final HttpServer server;

  TestRepository(Path parentDirectory) throws IOException {
    this(parentDirectory, RESOURCE_STORE);
  }

  TestRepository(Path parentDirectory, GitResourceStore format) throws IOException {
    directory = parentDirectory.resolve("replica");
    payloadDirectory = Files.createDirectories(parentDirectory.resolve("payloads"));
    store = format.create(directory, SPEC);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server =
        HttpServer.create(new InetSocketAddress(java.net.InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort() + "/test.git";
  }

  static InputStream openBody(RequestBody body) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    body.writeTo(output);
    return output.toByteString().newInput();
  }

  PreparedWrite preparePush(byte[] request) throws IOException {
    return prepareWrite(GitRequests.encodePush(author, output -> output.write(request)));
  }

  PreparedWrite prepareWrite(RequestBody body) throws IOException {
    PreparedWrite write = store.prepareWrite(openBody(body), this, ProgressListener.NONE);
    write.setContext(FeatureLevel.CURRENT, ImportCondition.getDefaultInstance());
    return write;
  }

  MetadataResponse readMetadata(MetadataQuery.Builder query) throws IOException {
    return MetadataResponse.parseFrom(
        readResponse(GitRequests.encodeMetadataQuery(query.build(), author.getIsAdmin())));
  }

  ByteString commitPush(byte[] request) throws IOException {
    return commitWrite(preparePush(request));
  }

  void setHead(String branch) throws IOException {
    commitWrite(prepareWrite(GitRequests.encodeSetHead(author, branch, true)));
  }

  PreparedWrite prepareRepack() throws IOException {
    return prepareWrite(GitRequests.encodeRepack(RepackRequest.getDefaultInstance()));
  }

  PreparedWrite preparePrune(Duration minAge) throws IOException {
    RepackRequest.Builder request = RepackRequest.newBuilder();
    request
        .getPruneBuilder()
        .setMinAgeMillis(minAge.toMillis())
        .setTimeMillis(System.currentTimeMillis());
    return prepareWrite(GitRequests.encodeRepack(request.build()));
  }

  /** Commits a repack or a prune, and deletes the packs that it replaces. */
  void finishRepack(PreparedWrite repack) throws IOException {
    assertThat(RepackOutcome.parseFrom(commitWrite(repack)).getRejection()).isEmpty();
    store.runMaintenance(/* pinned= */ false);
    assertThat(store.hasReplacedFiles()).isFalse();
  }

  /** Flushes, and returns the ids of the objects that stock git finds in the files. */
  Set<String> listStoredIds() throws IOException {
    store.flush();
    return listStoredIds(directory);
  }

  static Set<String> listStoredIds(Path replica) throws IOException {
    return new GitClient(replica)
        .runScript("git cat-file --batch-all-objects --batch-check='%(objectname)'")
        .lines()
        .collect(Collectors.toSet());
  }

  byte[] readResponse(RequestBody body) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    store.read(openBody(body), response, ReadFallback.NONE);
    return response.toByteArray();
  }

  /** Discards the unflushed state, as a crash does, and applies the log again. */
  synchronized void restartStore() throws IOException {
    store.close();
    store = RESOURCE_STORE.open(directory, SPEC).orElse(null);
    if (store == null) {
      store = RESOURCE_STORE.create(directory, SPEC);
    }
    for (Change change :
        changes.subList((int) store.getVersionedDigest().version(), changes.size())) {
      store.apply(change, this);
    }
  }

  List<Path> listPackFiles() throws IOException {
    return listPackFiles(directory);
  }

  static List<Path> listPackFiles(Path repository) throws IOException {
    try (Stream<Path> files = Files.list(repository.resolve("objects/pack"))) {
      return files.filter(file -> file.toString().endsWith(".pack")).toList();
    }
  }

  /** Flushes, and checks the files with both the store and stock git. */
  void verifyFiles() throws IOException {
    store.flush();
    store.verify(true);
    GitClient git = new GitClient(directory);
    git.runScript("git fsck --full --no-dangling");
    assertThat(git.listRefs(".")).isEqualTo(git.listRefs(url));
  }

  @Override
  public Path allocateTemporaryPath() {
    return payloadDirectory.resolve(UUID.randomUUID() + ".tmp");
  }

  @Override
  public Payload addPayload(Path temporaryFile) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(Files.readAllBytes(temporaryFile));
    Payload payload =
        Payload.newBuilder()
            .setId(UUID.randomUUID().toString())
            .setCrc32C((int) checksum.getValue())
            .build();
    Files.move(temporaryFile, getPath(payload));
    return payload;
  }

  @Override
  public void replicateEarly(List<Payload> payloads) throws IOException {
    try {
      replicationListener.call();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  @Override
  public Path getPath(Payload payload) {
    return payloadDirectory.resolve(payload.getId());
  }

  @Override
  public void close() {
    server.stop(0);
    store.close();
  }

  synchronized ByteString commitWrite(PreparedWrite write) throws IOException {
    try (write) {
      WriteDecision decision = store.decideWrites(List.of(write)).getFirst();
      Preconditions.checkState(decision.body().size() <= write.getMaxBodyBytes());
      Preconditions.checkState(write.getMaxBodyBytes() <= PreparedWrite.MAX_BODY_BYTES);
      Change change =
          Change.newBuilder()
              .setReceipt(Receipt.newBuilder().setVersion(changes.size() + 1L))
              .setBody(decision.body())
              .addAllPayloads(write.getPayloads())
              .build();
      changes.add(change);
      store.apply(change, this);
      return decision.outcome();
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean push = exchange.getRequestURI().toString().endsWith("git-receive-pack");
      boolean advertisement = exchange.getRequestMethod().equals("GET");
      int version =
          GitRequests.parseProtocolVersion(exchange.getRequestHeaders().getFirst("Git-Protocol"));
      byte[] request =
          exchange.getRequestHeaders().containsKey("Content-Encoding")
              ? new GZIPInputStream(exchange.getRequestBody()).readAllBytes()
              : exchange.getRequestBody().readAllBytes();
      String contentType =
          "application/x-git-%s-pack-%s"
              .formatted(push ? "receive" : "upload", advertisement ? "advertisement" : "result");
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(200, 0);
      OutputStream response = exchange.getResponseBody();
      if (push && advertisement) {
        store.read(
            openBody(GitRequests.encodeReceivePackAdvertisement(author.getIsAdmin())),
            response,
            ReadFallback.NONE);
      } else if (push) {
        servePush(request, response);
      } else if (advertisement) {
        store.read(
            openBody(GitRequests.encodeUploadPackAdvertisement(version, author.getIsAdmin())),
            response,
            ReadFallback.NONE);
      } else {
        serveUploadPack(version, request, response);
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(TestRepository.class).error("request failed", e);
      throw e;
    }
  }

  /** Falls back like a storage node: with the whole request if no byte has been written. */
  private void serveUploadPack(int version, byte[] request, OutputStream response)
      throws IOException {
    RequestBody body =
        GitRequests.encodeUploadPack(version, author.getIsAdmin(), output -> output.write(request));
    CountingOutputStream counted = new CountingOutputStream(response);
    try {
      store.read(openBody(body), counted, fallback);
    } catch (CorruptCopyException e) {
      if (counted.getCount() > 0) {
        throw e;
      }
      fallback.readFromPeer(e, ByteString.readFrom(openBody(body)), response);
    }
  }

  private void servePush(byte[] body, OutputStream response) throws IOException {
    PushRequest request = PushRequest.parse(() -> new ByteArrayInputStream(body));
    try {
      if (request.commandCount() > 0) {
        PushReport.writeKeepalive(request, response);
        PushReport.writeOutcome(request, commitPush(body), response);
      }
    } catch (InvalidRequestException e) {
      PushReport.writeUnpackError(request, e.getMessage(), response);
    }
  }
}
