package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.CountingInputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ReflogClient;
import dev.mover.cli.api.UploadPackCommands;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads one repository through a gateway with version 2 of git's protocol. Not thread-safe. */
final class FetchClient {
  private static final String SYMBOLIC_TARGET_PREFIX = "symref-target:";
  private static final String METADATA_ARGUMENT = "ref-prefix " + GitRequests.METADATA_PSEUDO_REF;
  private static final String ERROR_PREFIX = "ERR ";
  private static final String MISSING_OBJECT_PREFIX = ERROR_PREFIX + "upload-pack: not our ref ";

  /** A storage node sends keepalives while it prepares a pack. */
  private static final Duration INACTIVITY_TIMEOUT = Duration.ofMinutes(5);

  private final ApiClient client;
  private final RepositoryIdentity repository;
  private @Nullable CountingInputStream lastPack;
  private long lfsBytes;
  private @Nullable String listedMetadataHash;

  FetchClient(ApiClient client, RepositoryIdentity repository) {
    this.client = client;
    this.repository = repository;
  }

  /** Returns the repository that has {@code name} now, in any letter case. */
  static RepositoryIdentity resolveName(ApiClient client, String name) throws IOException {
    return RepositoryIdentity.fromJson(showRepository(client, name));
  }

  private static JsonNode showRepository(ApiClient client, String name) throws IOException {
    return client.get("/repositories/show", Map.of("name", name, "replicas", false));
  }

  /**
   * Git requests carry only the name, so this check must follow them before a commit. Returns the
   * API's form of the repository.
   */
  @CanIgnoreReturnValue
  JsonNode checkIdentity() throws IOException {
    JsonNode shown = showRepository(client, repository.name());
    if (!shown.path("id").asText().equals(repository.id())) {
      throw new IOException(
          "another repository took the name during the export; repeat the command");
    }
    return shown;
  }

  /** One linearizable read answers with the refs and HEAD, so they belong to one version. */
  RefSnapshot listRefs() throws IOException {
    SortedMap<String, ObjectId> refs = new TreeMap<>();
    String headTarget = null;
    List<String> arguments =
        List.of("symrefs", "unborn", "ref-prefix HEAD", "ref-prefix refs/", METADATA_ARGUMENT);
    listedMetadataHash = null;
    try (InputStream response = sendCommand("ls-refs", arguments)) {
      for (String line = readLine(response); line != null; line = readLine(response)) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        if (fields.getLast().startsWith(SYMBOLIC_TARGET_PREFIX)) {
          headTarget = fields.getLast().substring(SYMBOLIC_TARGET_PREFIX.length());
        } else if (fields.getLast().equals(GitRequests.METADATA_PSEUDO_REF)) {
          listedMetadataHash = fields.getFirst();
        } else {
          refs.put(fields.getLast(), ObjectId.fromString(fields.getFirst()));
        }
      }
    }
    if (headTarget == null) {
      throw new IOException("the gateway's list of refs lacks HEAD");
    }
    return new RefSnapshot(refs, headTarget);
  }

  /**
   * Returns a thin pack of what {@code requestedIds} reach and {@code knownIds} do not. Only a
   * prune drops objects, so a push after {@link #listRefs} does not affect it.
   */
  InputStream fetchPack(Set<ObjectId> requestedIds, Set<ObjectId> knownIds) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("thin-pack", "ofs-delta", "no-progress"));
    requestedIds.forEach(id -> arguments.add("want " + id.name()));
    knownIds.forEach(id -> arguments.add("have " + id.name()));
    arguments.add("done");
    InputStream response = sendCommand("fetch", arguments);
    try {
      String section = readLine(response);
      if (!"packfile".equals(section)) {
        throw new IOException("expected the section 'packfile', but the gateway sent " + section);
      }
    } catch (IOException e) {
      try (response) {
        throw e;
      }
    }
    lastPack = new CountingInputStream(new PackSectionStream(response));
    return lastPack;
  }

  /**
   * Returns whether the repository stores all of {@code ids}, reachable or not. They are wants of a
   * negotiation that sends no pack.
   */
  boolean hasObjects(Set<ObjectId> ids) throws IOException {
    if (ids.isEmpty()) {
      return true;
    }
    List<String> arguments = new ArrayList<>(List.of("wait-for-done"));
    ids.forEach(id -> arguments.add("want " + id.name()));
    try (InputStream response = sendCommand("fetch", arguments)) {
      String line = PacketLines.readLine(response);
      if (line != null && line.startsWith(MISSING_OBJECT_PREFIX)) {
        return false;
      }
      if (!"acknowledgments".equals(checkLine(line))) {
        throw new IOException(
            "expected the section 'acknowledgments', but the gateway sent " + line);
      }
      response.transferTo(OutputStream.nullOutputStream());
      return true;
    }
  }

  /**
   * Returns the hash of the policy, the reflog and the LFS index at {@link #listRefs}; null before
   * version 0.4.0.
   */
  @Nullable String getListedMetadataHash() {
    return listedMetadataHash;
  }

  String readMetadataHash() throws IOException {
    try (InputStream response = sendCommand("ls-refs", List.of(METADATA_ARGUMENT))) {
      String line = String.valueOf(readLine(response));
      response.transferTo(OutputStream.nullOutputStream());
      return Splitter.on(' ').splitToList(line).getFirst();
    }
  }

  JsonNode readPolicy() throws IOException {
    return client.get(
        "/repositories/policy", Map.of("name", repository.name(), "id", repository.id()));
  }

  ReflogClient openReflog() {
    return new ReflogClient(client, repository.name(), repository.id());
  }

  /**
   * Covers the refs of every earlier {@link #listRefs}, since a client uploads before it pushes.
   */
  void downloadLfsObjects(LfsExport target) throws IOException {
    lfsBytes += target.downloadMissing(new LfsClient(client, repository.name(), repository.id()));
  }

  long getReceivedBytes() {
    return lfsBytes + (lastPack == null ? 0 : lastPack.getCount());
  }

  private InputStream sendCommand(String command, List<String> arguments) throws IOException {
    HttpURLConnection connection =
        client.openAuthorizedConnection("/" + repository.name() + ".git/git-upload-pack");
    connection.setReadTimeout(Math.toIntExact(INACTIVITY_TIMEOUT.toMillis()));
    return UploadPackCommands.sendCommand(connection, command, arguments);
  }

  private static @Nullable String readLine(InputStream response) throws IOException {
    return checkLine(PacketLines.readLine(response));
  }

  private static @Nullable String checkLine(@Nullable String line) throws IOException {
    if (line != null && line.startsWith(ERROR_PREFIX)) {
      throw new IOException(PacketLines.decodeText(line.substring(ERROR_PREFIX.length())));
    }
    return line;
  }
}
