package dev.mover.cli.lfs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.mover.cli.api.ApiClient;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.wire.LfsProtocol;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The LFS server of one repository. A request fails if another repository has taken the name. */
public record LfsClient(ApiClient client, String name, String resourceId) {
  /** The default of git-lfs. */
  public static final int TRANSFER_CONCURRENCY = 8;

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration INACTIVITY_TIMEOUT = Duration.ofSeconds(90);

  public Set<LfsObject> listObjects() throws IOException {
    Set<LfsObject> objects = new LinkedHashSet<>();
    String query = "";
    do {
      JsonNode page = readJson(openConnection(LfsProtocol.OBJECTS_PATH + query));
      page.path("objects").forEach(object -> objects.add(parseObject(object)));
      query = page.has("next_cursor") ? "?cursor=" + page.get("next_cursor").asText() : "";
    } while (!query.isEmpty());
    return objects;
  }

  /** Returns those of {@code objects} that the repository lacks. Throws if it would refuse one. */
  public List<LfsObject> selectMissing(Collection<LfsObject> objects) throws IOException {
    List<LfsObject> missing = new ArrayList<>();
    for (List<LfsObject> batch : Iterables.partition(objects, LfsProtocol.MAX_BATCH_OBJECT_COUNT)) {
      for (JsonNode object : postUploadBatch(batch).path("objects")) {
        if (object.has("error")) {
          throw new IOException(
              "LFS object %s is refused: %s"
                  .formatted(object.path("oid").asText(), object.at("/error/message").asText()));
        }
        if (object.has("actions")) {
          missing.add(parseObject(object));
        }
      }
    }
    return missing;
  }

  /** The caller sends the content, and expects status 200. */
  public HttpURLConnection openUpload(LfsObject object) throws IOException {
    HttpURLConnection connection = openConnection(formatObjectPath(object));
    connection.setRequestMethod("PUT");
    connection.setRequestProperty("Content-Type", "application/octet-stream");
    return connection;
  }

  /** The caller checks the content, which may also be truncated. */
  public InputStream openDownload(LfsObject object) throws IOException {
    return ApiClient.openSuccessfulBody(openConnection(formatObjectPath(object)));
  }

  private JsonNode postUploadBatch(List<LfsObject> batch) throws IOException {
    ObjectNode request = MAPPER.createObjectNode().put("operation", "upload");
    ArrayNode items = request.putArray("objects");
    for (LfsObject object : batch) {
      items
          .addObject()
          .put("oid", LfsOids.formatOid(object.getOid()))
          .put("size", object.getSizeBytes());
    }
    HttpURLConnection connection = openConnection(LfsProtocol.BATCH_PATH);
    connection.setRequestProperty("Content-Type", LfsProtocol.MEDIA_TYPE);
    connection.setDoOutput(true);
    try (OutputStream body = connection.getOutputStream()) {
      body.write(MAPPER.writeValueAsBytes(request));
    }
    return readJson(connection);
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    HttpURLConnection connection =
        client.openAuthorizedConnection('/' + name + LfsProtocol.SERVER_PATH_SUFFIX + path);
    connection.setReadTimeout(Math.toIntExact(INACTIVITY_TIMEOUT.toMillis()));
    connection.setRequestProperty("Accept", LfsProtocol.MEDIA_TYPE);
    connection.setRequestProperty(LfsProtocol.RESOURCE_ID_HEADER_NAME, resourceId);
    return connection;
  }

  private static JsonNode readJson(HttpURLConnection connection) throws IOException {
    try (InputStream response = ApiClient.openSuccessfulBody(connection)) {
      JsonNode value = MAPPER.readTree(response);
      if (!value.path("objects").isArray()) {
        throw new IOException("the gateway's LFS response is truncated or malformed");
      }
      return value;
    }
  }

  private static String formatObjectPath(LfsObject object) {
    return LfsProtocol.OBJECTS_PATH + '/' + LfsOids.formatOid(object.getOid());
  }

  private static LfsObject parseObject(JsonNode object) {
    return LfsObject.newBuilder()
        .setOid(ByteString.fromHex(object.path("oid").asText()))
        .setSizeBytes(object.path("size").asLong())
        .build();
  }
}
