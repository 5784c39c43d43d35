package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import dev.mover.protocol.directory.ResourceNames;
import java.util.Optional;

/** A repository's permanent id and its name at the time of the export. */
public record RepositoryIdentity(String id, String name) {
  /** Both values become paths, so they are validated whatever their origin. */
  public RepositoryIdentity {
    Preconditions.checkArgument(id.matches("[0-9a-f]{32}"), "'%s' is not a resource id", id);
    Optional<String> violation = ResourceNames.findViolation(name);
    Preconditions.checkArgument(violation.isEmpty(), "%s", violation.orElse(""));
  }

  /** Converts the API's form of a repository. */
  static RepositoryIdentity fromJson(JsonNode repository) {
    return new RepositoryIdentity(repository.path("id").asText(), repository.path("name").asText());
  }
}
