package dev.mover.cli.importer;

import com.google.common.base.Splitter;
import dev.mover.cli.api.ApiClient;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A repository behind a gateway, accessed over git's smart HTTP protocol. Unlike JGit's transport,
 * it streams a pack without buffering it.
 */
final class RemoteRepository implements PushTarget {
  private static final String SYMBOLIC_HEAD_CAPABILITY = "symref=HEAD:";

  /** The remote refs, and HEAD's target unless HEAD is unborn. */
  record Advertisement(Map<String, ObjectId> refs, Optional<String> headTarget) {}

  private final ApiClient client;
  private final String name;

  RemoteRepository(ApiClient client, String name) {
    this.client = client;
    this.name = name;
  }

  Advertisement listRefs() throws IOException {
    Map<String, ObjectId> refs = new TreeMap<>();
    String capabilities = "";
    try (InputStream response =
        openResponse(
            client.openAuthorizedConnection(
                "/" + name + ".git/info/refs?service=git-upload-pack"))) {
      readSection(response);
      for (String line : readSection(response)) {
        List<String> parts =
            Splitter.on('\0').splitToList(line.substring(Constants.OBJECT_ID_STRING_LENGTH + 1));
        capabilities = parts.size() > 1 ? parts.get(1) : capabilities;
        if (parts.getFirst().startsWith(Constants.R_REFS) && !parts.getFirst().endsWith("^{}")) {
          refs.put(
              parts.getFirst(),
              ObjectId.fromString(line.substring(0, Constants.OBJECT_ID_STRING_LENGTH)));
        }
      }
    }
    return new Advertisement(
        refs,
        Splitter.on(' ')
            .splitToStream(capabilities)
            .filter(capability -> capability.startsWith(SYMBOLIC_HEAD_CAPABILITY))
            .map(capability -> capability.substring(SYMBOLIC_HEAD_CAPABILITY.length()))
            .findFirst());
  }

  @Override
  public InputStream sendPush(RequestBody request) throws IOException {
    HttpURLConnection connection =
        client.openAuthorizedConnection("/" + name + ".git/git-receive-pack");
    connection.setRequestProperty("Content-Type", "application/x-git-receive-pack-request");
    connection.setDoOutput(true);
    connection.setChunkedStreamingMode(PushSender.BUFFER_BYTES);
    try (OutputStream body = connection.getOutputStream()) {
      request.writeTo(body);
    }
    return openResponse(connection);
  }

  private static InputStream openResponse(HttpURLConnection connection) throws IOException {
    if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return new BufferedInputStream(connection.getInputStream());
    }
    throw new IOException(
        "the gateway answered HTTP "
            + connection.getResponseCode()
            + ": "
            + new String(ApiClient.readBody(connection), StandardCharsets.UTF_8).strip());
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
