package dev.mover.cli.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.ReflogClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.api.UploadPackCommands;
import dev.mover.cli.exporter.CopyHistory;
import dev.mover.cli.exporter.RollbackGuard;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.ImportRecord;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A repository behind a gateway, accessed over git's smart HTTP protocol. Unlike JGit's transport,
 * it streams a pack without buffering it.
 */
final class RemoteRepository {
  private static final String TARGET_ATTRIBUTE = "symref-target:";
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(90);

  /** A small pack can take minutes to check. */
  private static final int PUSH_TIMEOUT_FACTOR = 4;

  /** The remote refs and HEAD, and separately the commits of the completed stages. */
  record Advertisement(SourceRefs refs, Set<ObjectId> checkpoints) {}

  private final ApiClient client;
  private final String name;
  private final Duration queryTimeout;

  RemoteRepository(ApiClient client, String name) {
    this(client, name, QUERY_TIMEOUT);
  }

  RemoteRepository(ApiClient client, String name, Duration queryTimeout) {
    this.queryTimeout = queryTimeout;
    this.client = client;
    this.name = name;
  }

  String getName() {
    return name;
  }

  /** Returns whether exactly this name belongs to the repository {@code resourceId}. */
  boolean hasId(String resourceId) throws IOException {
    JsonNode existing = findResource("/repositories/show");
    return existing != null
        && existing.path("id").asText().equals(resourceId)
        && existing.path("name").asText().equals(name);
  }

  /** Returns whether this name belongs to the repository {@code resourceId}, which is deleted. */
  boolean isDeleted(String resourceId) throws IOException {
    JsonNode existing = findResource("/repositories/show");
    return existing != null
        && existing.path("id").asText().equals(resourceId)
        && existing.path("closed").asBoolean();
  }

  /** Returns false if a recovery may have followed an export of the history {@code exported}. */
  boolean hasExportedHistory(CopyHistory exported) throws IOException {
    JsonNode existing = findResource("/repositories/show");
    return existing != null && RollbackGuard.hasCurrentHistory(exported, existing);
  }

  DestinationHistory openHistory(String resourceId) {
    return new DestinationHistory(new ReflogClient(client, name, resourceId));
  }

  LfsClient openLfsServer(String resourceId) {
    return new LfsClient(client, name, resourceId);
  }

  MetadataRestore createMetadataRestore(String resourceId) {
    return new MetadataRestore(client, name, resourceId);
  }

  /** Returns the id of the repository. */
  String createIfAbsent(@Nullable String namespace) throws IOException {
    try {
      return client
          .post(
              "/repositories",
              new RequestFields().add("name", name).add("namespace", namespace).toMap())
          .path("id")
          .asText();
    } catch (ApiException refusal) {
      try {
        String id = findId();
        if (id != null) {
          return id;
        }
      } catch (ApiException lookupFailure) {
        refusal.addSuppressed(lookupFailure);
      }
      throw refusal;
    }
  }

  /** Returns the repository's id or null, and throws if something else has its name. */
  @Nullable String findId() throws IOException {
    JsonNode existing = findResource("/repositories/show");
    if (existing == null) {
      if (findResource("/volumes/show") != null) {
        throw new IOException("a volume named " + name + " already exists");
      }
      return null;
    }
    String existingName = existing.path("name").asText();
    if (existing.path("closed").asBoolean()) {
      throw new IOException(
          "a deleted repository named " + existingName + " already exists and is not yet purged");
    }
    if (!existingName.equals(name)) {
      throw new IOException(
          "repository " + existingName + " already exists; names are compared case-insensitively");
    }
    return existing.path("id").asText();
  }

  private @Nullable JsonNode findResource(String path) throws IOException {
    try {
      return client.get(path, Map.of("name", name, "replicas", false));
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  ImportRecord readImportRecord() throws IOException {
    HttpURLConnection connection = openQuery(ImportRequest.PATH_SUFFIX);
    try {
      return readImportRecord(connection);
    } catch (SocketTimeoutException e) {
      throw client.reportTimeout(connection, e);
    }
  }

  private ImportRecord readImportRecord(HttpURLConnection connection) throws IOException {
    if (connection.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
      throw new IOException(
          "the gateway has no import endpoint for repository %s: it was renamed or deleted"
              .formatted(name));
    }
    try (InputStream response = ApiClient.openSuccessfulBody(connection)) {
      return ImportRecord.parseFrom(response);
    }
  }

  Advertisement listRefs() throws IOException {
    HttpURLConnection connection = openQuery("/git-upload-pack");
    SortedMap<String, ObjectId> refs = new TreeMap<>();
    Set<ObjectId> checkpoints = new HashSet<>();
    String headTarget = "";
    // Only protocol version 2 reports the target of an unborn HEAD.
    try (InputStream response =
        UploadPackCommands.sendCommand(connection, "ls-refs", List.of("symrefs", "unborn"))) {
      for (String line : readSection(response)) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        if (fields.get(1).equals(Constants.HEAD)) {
          headTarget = fields.getLast().substring(TARGET_ATTRIBUTE.length());
        } else if (RepositoryTransfer.isCheckpoint(fields.get(1), fields.get(0))) {
          checkpoints.add(ObjectId.fromString(fields.get(0)));
        } else {
          refs.put(fields.get(1), ObjectId.fromString(fields.get(0)));
        }
      }
    } catch (SocketTimeoutException e) {
      throw client.reportTimeout(connection, e);
    }
    return new Advertisement(new SourceRefs(refs, headTarget), checkpoints);
  }

  /** Starts the negotiation of a fetch, and returns whether one of {@code ids} is acknowledged. */
  boolean hasAnyCommit(Set<ObjectId> ids) throws IOException {
    SortedMap<String, ObjectId> refs = listRefs().refs().values();
    if (refs.isEmpty() || ids.isEmpty()) {
      return false;
    }
    List<String> arguments =
        new ArrayList<>(List.of("want " + refs.firstEntry().getValue().name()));
    ids.forEach(id -> arguments.add("have " + id.name()));
    HttpURLConnection connection = openQuery("/git-upload-pack");
    try (InputStream response = UploadPackCommands.sendCommand(connection, "fetch", arguments)) {
      return "acknowledgments".equals(PacketLines.readLine(response))
          && String.valueOf(PacketLines.readLine(response)).startsWith("ACK ");
    } catch (SocketTimeoutException e) {
      throw client.reportTimeout(connection, e);
    }
  }

  /** Returns a target whose push applies only under the conditions of {@code conditions}. */
  PushTarget createImportTarget(ImportRequest conditions, boolean isRestore) {
    return request -> {
      HttpURLConnection connection = openConnection(ImportRequest.PATH_SUFFIX);
      connection.setRequestProperty(ImportRequest.HEADER_NAME, conditions.formatHeaderValue());
      connection.setRequestProperty(
          ImportRequest.RESOLVED_REFS_HEADER_NAME, conditions.formatResolvedRefs());
      if (isRestore) {
        connection.setRequestProperty(ImportRequest.RESTORE_HEADER_NAME, "true");
      }
      connection.setRequestProperty("Content-Type", "application/x-git-receive-pack-request");
      return sendUpload(connection, request);
    };
  }

  private HttpURLConnection openConnection(String pathSuffix) throws IOException {
    return client.openAuthorizedConnection("/" + name + ".git" + pathSuffix);
  }

  private HttpURLConnection openQuery(String pathSuffix) throws IOException {
    HttpURLConnection connection = openConnection(pathSuffix);
    connection.setReadTimeout(Math.toIntExact(queryTimeout.toMillis()));
    return connection;
  }

  InputStream sendUpload(HttpURLConnection connection, RequestBody request) throws IOException {
    try {
      return new ByteArrayInputStream(
          new PushUpload(queryTimeout.multipliedBy(PUSH_TIMEOUT_FACTOR))
              .sendRequest(connection, request));
    } catch (SocketTimeoutException e) {
      throw client.reportTimeout(connection, e);
    }
  }

  /** Reads the lines up to a flush packet, as binary strings. */
  static List<String> readSection(InputStream input) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line = PacketLines.readLine(input);
        line != null;
        line = PacketLines.readLine(input)) {
      if (line.startsWith("ERR ")) {
        throw new IOException(PacketLines.decodeText(line.substring("ERR ".length())));
      }
      lines.add(line);
    }
    return lines;
  }
}
