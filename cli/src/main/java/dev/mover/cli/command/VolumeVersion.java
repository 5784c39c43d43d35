package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The version of a volume's current copy.
 *
 * @param contentVersion counts no attach and no connection, and is negative after a recovery; null
 *     from a gateway before version 0.3.0
 */
record VolumeVersion(String resourceId, long version, @Nullable Long contentVersion) {
  /** The default of {@code gateway.volumeHoldTimeout}, for which the export's reads also wait. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Returns a response of {@code /volumes/show}. */
  @FunctionalInterface
  interface VolumeSource {
    JsonNode getVolume() throws IOException;
  }

  /** Waits through a cutover or an election, during which no copy is reported as current. */
  static VolumeVersion awaitVersion(VolumeSource source) throws IOException {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (true) {
      JsonNode volume = source.getVolume();
      for (JsonNode copy : volume.path("copies")) {
        if (Set.of("ACTIVE", "PAUSED").contains(copy.path("state").asText())) {
          return new VolumeVersion(
              volume.path("id").asText(),
              copy.path("version").asLong(),
              copy.has("contentVersion") ? copy.path("contentVersion").asLong() : null);
        }
      }
      if (deadline.isExpired()) {
        throw new IOException(
            "volume %s reported no current version within %d s; repeat the export"
                .formatted(volume.path("name").asText(), TIMEOUT.toSeconds()));
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  /** Returns true only if no write lies between the two, not even one that another has undone. */
  boolean hasSameContent(VolumeVersion other) {
    return resourceId.equals(other.resourceId)
        && ((contentVersion == null || other.contentVersion == null)
            ? version == other.version
            : contentVersion.equals(other.contentVersion));
  }
}
