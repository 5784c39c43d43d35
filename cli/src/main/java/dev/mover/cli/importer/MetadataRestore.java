package dev.mover.cli.importer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ReflogClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.exporter.ExportedMetadata;
import dev.mover.git.proto.Policy;
import dev.mover.git.store.GitResourceStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * Copies the policy and the reflog of an export, or the policy of a replica, to a repository. It
 * precedes the refs, so no hidden one is ever visible, and can be repeated after an interruption.
 */
record MetadataRestore(ApiClient client, String name, String resourceId) {
  /** Returns whether {@code directory} has a policy. */
  boolean restoreAll(Path directory) throws IOException {
    Optional<ExportedMetadata> exported = ExportedMetadata.readFrom(directory);
    if (exported.isPresent()) {
      restoreReflog(directory, exported.get());
    }
    Policy policy = readPolicy(directory);
    addRules(policy);
    return !policy.equals(Policy.getDefaultInstance());
  }

  /** A later export may have new hidden refs. Its other rules might undo an operator's changes. */
  void restoreHiddenPatterns(Path directory) throws IOException {
    addRules(
        Policy.newBuilder()
            .addAllHiddenPatterns(readPolicy(directory).getHiddenPatternsList())
            .build());
  }

  private void restoreReflog(Path directory, ExportedMetadata exported) throws IOException {
    Optional<JsonNode> newest =
        new ReflogClient(client, name, resourceId).findLastEntry(Long.MAX_VALUE);
    if (newest.isPresent() && !newest.get().path("origin").asText().equals("RESTORE")) {
      return; // The restore is complete, or the repository has a history of its own.
    }
    exported.readEntries(
        directory,
        newest.map(entry -> ReflogClient.getPosition(entry) + 1).orElse(0L),
        entries ->
            client.post(
                "/repositories/reflog/restore",
                Map.of(
                    "name",
                    name,
                    "id",
                    resourceId,
                    "position",
                    ReflogClient.getPosition(entries.getFirst()),
                    "entries",
                    entries)));
  }

  private void addRules(Policy policy) throws IOException {
    if (!policy.equals(Policy.getDefaultInstance())) {
      client.post(
          "/repositories/policy",
          new RequestFields()
              .add("name", name)
              .add("id", resourceId)
              .add("protect", policy.getProtectedPatternsList())
              .add("hide", policy.getHiddenPatternsList())
              .add("maxBlobBytes", policy.getMaxBlobBytes() == 0 ? null : policy.getMaxBlobBytes())
              .add("readOnly", policy.getIsReadOnly() ? true : null)
              .toMap());
    }
  }

  private static Policy readPolicy(Path directory) throws IOException {
    Optional<JsonNode> exported =
        ExportedMetadata.readFrom(directory).map(ExportedMetadata::policy);
    if (exported.isEmpty()) {
      return GitResourceStore.readPolicy(directory);
    }
    JsonNode json = exported.get();
    return Policy.newBuilder()
        .addAllProtectedPatterns(
            json.path("protectedRefs").valueStream().map(JsonNode::asText).toList())
        .addAllHiddenPatterns(json.path("hiddenRefs").valueStream().map(JsonNode::asText).toList())
        .setMaxBlobBytes(json.path("maxBlobBytes").asLong())
        .setIsReadOnly(json.path("readOnly").asBoolean())
        .build();
  }
}
