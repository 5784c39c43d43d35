package dev.mover.faults.load;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.LfsRead;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.history.Violation;
import dev.mover.faults.history.Violation.Promise;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.eclipse.jgit.internal.storage.file.Pack;
import org.eclipse.jgit.internal.storage.file.PackIndex;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;

/** Uploads, looks up, downloads and erases the LFS objects of one repository. Thread-safe. */
final class LfsObjectClient implements ResourceClient {
  /** A call, whose result is its operation with the returned values. */
  private interface Request {
    Operation sendRequest(LfsClient server) throws IOException;
  }

  private record Upload(LfsObject object, long seed) {
    byte[] generateContent() {
      return LfsObjectClient.generateContent(seed, (int) object.getSizeBytes());
    }

    String getOid() {
      return LfsOids.formatOid(object.getOid());
    }
  }

  private static final int RECENT_UPLOAD_COUNT = 3;
  private static final int CHUNK_PREFIX_BYTES = 36;

  private final ClientContext context;
  private final Resource resource;
  private final Consumer<Violation> violations;
  private final List<Upload> uploads = new CopyOnWriteArrayList<>();

  /** The valid uploads that may still take effect. */
  private final Set<Upload> pendingUploads = ConcurrentHashMap.newKeySet();

  /** The objects of {@link #eraseObject}, which the history and the final content leave out. */
  private final Set<String> temporaryOids = ConcurrentHashMap.newKeySet();

  private final List<String> erasableOids = new CopyOnWriteArrayList<>();
  private final Set<String> erasedOids = ConcurrentHashMap.newKeySet();
  private volatile boolean sendsLargeObjects = true;

  LfsObjectClient(ClientContext context, Resource resource, Consumer<Violation> violations) {
    this.violations = violations;
    this.context = context;
    this.resource = resource;
  }

  @Override
  public Resource getResource() {
    return resource;
  }

  @Override
  public void writeData() throws IOException {
    Random random = context.random();
    // The sizes select a multiplexed call, a stream, and a payload.
    int kind = sendsLargeObjects ? random.nextInt(25) : Integer.MAX_VALUE;
    int sizeBytes =
        kind == 0
            ? random.nextInt(1 << 20, 3 << 20)
            : random.nextInt(Long.BYTES, kind < 4 ? 600 << 10 : 8 << 10);
    Upload upload = createUpload(random.nextLong(), sizeBytes);
    uploads.add(upload);
    sendUpload(upload, /* isValid= */ random.nextInt(20) > 0);
  }

  /** Uploads an object, and erases an earlier one, which by then may be in a segment. */
  void eraseObject(ClientContext eraser) throws IOException {
    Upload upload = createUpload(eraser.random().nextLong(), Long.BYTES);
    temporaryOids.add(upload.getOid());
    sendContent(openServer(eraser.selectGateway()), upload, upload.generateContent());
    erasableOids.add(upload.getOid());
    if (eraser.random().nextInt(3) > 0) {
      return;
    }
    String oid = erasableOids.remove(eraser.random().nextInt(erasableOids.size()));
    eraser.postRequest(
        resource.getHistoryKey(),
        "/repositories/gc",
        Map.of("name", resource.name(), "pruneMillis", 0, "eraseLfsOids", List.of(oid)),
        _ -> new Operation.Repack(0));
    erasedOids.add(oid);
  }

  @Override
  public void readData() throws IOException {
    Random random = context.random();
    int count = uploads.size();
    if (count == 0 || random.nextInt(20) == 0) {
      listObjects();
      return;
    }
    int maxAge = random.nextBoolean() ? Math.min(count, RECENT_UPLOAD_COUNT) : count;
    Upload upload = uploads.get(count - 1 - random.nextInt(maxAge));
    if (random.nextBoolean()) {
      downloadObject(upload);
    } else {
      recordCall(
          createRead(upload, false, true),
          server ->
              createRead(upload, server.selectMissing(List.of(upload.object)).isEmpty(), true));
    }
  }

  @Override
  public void disableLargeWrites() {
    sendsLargeObjects = false;
  }

  @Override
  public String readFinalContent(Path scratchDirectory) throws IOException {
    listObjects();
    for (Upload upload : pendingUploads) {
      sendUpload(upload, /* isValid= */ true);
    }
    for (Upload upload : uploads) {
      downloadObject(upload);
    }
    return describeOids(listObjects());
  }

  /** A read that overlapped the deletion of a merged pack is repeated. */
  @Override
  public String readReplica(Path replicaPath, Path scratchDirectory) throws IOException {
    List<Path> packFiles = MoreFiles.listFiles(replicaPath.resolve("objects", "pack"));
    try {
      String content = readStoredObjects(replicaPath);
      if (packFiles.stream().allMatch(Files::exists)) {
        return content;
      }
    } catch (IOException e) {
      if (packFiles.stream().allMatch(Files::exists)) {
        throw e;
      }
    }
    return readReplica(replicaPath, scratchDirectory);
  }

  /** Joins the blobs that start with the same oid, and keeps the results that match it. */
  private String readStoredObjects(Path replicaPath) throws IOException {
    Map<String, SortedMap<Integer, ObjectId>> chunksByOid = new TreeMap<>();
    Set<String> intactOids = new TreeSet<>();
    try (FileRepository replica = new FileRepository(replicaPath.toFile())) {
      for (Pack pack : replica.getObjectDatabase().getPacks()) {
        for (PackIndex.MutableEntry entry : pack) {
          ObjectLoader object = replica.open(entry.toObjectId());
          if (object.getType() == Constants.OBJ_BLOB && object.getSize() > CHUNK_PREFIX_BYTES) {
            ByteBuffer blob = ByteBuffer.wrap(object.getCachedBytes());
            chunksByOid
                .computeIfAbsent(
                    LfsOids.formatOid(ByteString.copyFrom(blob, LfsOids.OID_BYTES)),
                    _ -> new TreeMap<>())
                .put(blob.getInt(), entry.toObjectId());
          }
        }
      }
      for (Map.Entry<String, SortedMap<Integer, ObjectId>> chunks : chunksByOid.entrySet()) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (ObjectId id : chunks.getValue().values()) {
          hasher.putBytes(
              ByteBuffer.wrap(replica.open(id).getCachedBytes()).position(CHUNK_PREFIX_BYTES));
        }
        if (hasher.hash().equals(HashCode.fromString(chunks.getKey()))) {
          intactOids.add(chunks.getKey());
        }
      }
    }
    return describeOids(Sets.difference(intactOids, temporaryOids));
  }

  @Override
  public void close() {}

  private void sendUpload(Upload upload, boolean isValid) throws IOException {
    byte[] content = upload.generateContent();
    if (isValid) {
      pendingUploads.add(upload);
    } else {
      content[context.random().nextInt(content.length)] ^= 1;
    }
    Operation write = new Operation.LfsWrite(upload.getOid(), content.length, isValid);
    recordCall(
        write,
        server -> {
          sendContent(server, upload, content);
          return write;
        });
    pendingUploads.remove(upload);
  }

  private static void sendContent(LfsClient server, Upload upload, byte[] content)
      throws IOException {
    HttpURLConnection connection = server.openUpload(upload.object);
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(content.length);
    try (OutputStream body = connection.getOutputStream()) {
      body.write(content);
    }
    ApiClient.openSuccessfulBody(connection).close();
  }

  private void downloadObject(Upload upload) throws IOException {
    recordCall(
        createRead(upload, false, true),
        server -> {
          try (InputStream response = server.openDownload(upload.object)) {
            byte[] expected = upload.generateContent();
            byte[] received = response.readAllBytes();
            int mismatchIndex = Arrays.mismatch(received, expected);
            if (mismatchIndex == received.length) {
              throw new IOException("the download ended after " + received.length + " bytes");
            }
            return createRead(upload, true, mismatchIndex < 0);
          } catch (ApiException e) {
            if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
              throw e;
            }
            return createRead(upload, false, true);
          }
        });
  }

  @CanIgnoreReturnValue
  private Set<String> listObjects() throws IOException {
    Operation listing =
        recordCall(
            new LfsRead("", Set.of(), true),
            server -> new LfsRead("", listPermanentOids(server), true));
    return ((LfsRead) listing).presentOids();
  }

  private Set<String> listPermanentOids(LfsClient server) throws IOException {
    Set<String> expectedAbsent = Set.copyOf(erasedOids);
    Set<String> oids =
        server.listObjects().stream()
            .map(object -> LfsOids.formatOid(object.getOid()))
            .collect(Collectors.toSet());
    for (String oid : Sets.intersection(expectedAbsent, oids)) {
      violations.accept(
          new Violation(
              Promise.ERASED_OBJECTS, resource.name() + " lists the erased LFS object " + oid));
    }
    return Sets.difference(oids, temporaryOids).immutableCopy();
  }

  private LfsClient openServer(Gateway gateway) {
    return new LfsClient(gateway.api(), resource.name(), resource.id());
  }

  /** Records {@code failedOperation} if {@code request} throws. */
  @CanIgnoreReturnValue
  private Operation recordCall(Operation failedOperation, Request request) throws IOException {
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    String key = resource.getHistoryKey();
    try {
      Operation result = request.sendRequest(openServer(gateway));
      context.history().recordCall(startMicros, key, gateway.id(), result, Outcome.OK, "");
      return result;
    } catch (IOException e) {
      Outcome outcome = ClientContext.classifyFailure(e);
      context
          .history()
          .recordCall(startMicros, key, gateway.id(), failedOperation, outcome, e.toString());
      throw e;
    }
  }

  private static Upload createUpload(long seed, int sizeBytes) {
    byte[] content = generateContent(seed, sizeBytes);
    ByteString oid = ByteString.copyFrom(Hashing.sha256().hashBytes(content).asBytes());
    return new Upload(LfsObject.newBuilder().setOid(oid).setSizeBytes(sizeBytes).build(), seed);
  }

  private static LfsRead createRead(Upload upload, boolean isPresent, boolean isIntact) {
    return new LfsRead(upload.getOid(), isPresent ? Set.of(upload.getOid()) : Set.of(), isIntact);
  }

  private static String describeOids(Set<String> oids) {
    return "%d LFS objects with the hash %s"
        .formatted(
            oids.size(), Hashing.sha256().hashUnencodedChars(new TreeSet<>(oids).toString()));
  }

  private static byte[] generateContent(long seed, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(seed).nextBytes(content);
    return content;
  }
}
