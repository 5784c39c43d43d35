package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.Output;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * A read-only copy of a volume that is deleted when it is closed, or when the process exits. If
 * that is killed, the lease expires and the cluster deletes it.
 */
final class TemporarySnapshot implements AutoCloseable {
  private static final int SUFFIX_ID_LENGTH = 8;
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

  private final ApiClient client;
  private final Output output;
  private final ForkClient forks;
  private final JsonNode job;
  private final PeriodicTask renewals;
  private final Thread shutdownHook = new Thread(this::deleteSnapshot);

  /** The name has the prefix of {@code volumeName}, so that the same placement rules apply. */
  TemporarySnapshot(ApiClient client, Output output, String volumeName) throws IOException {
    this.client = client;
    this.output = output;
    String suffix = ".export-" + RandomIds.generateId().substring(0, SUFFIX_ID_LENGTH);
    forks = new ForkClient(client, "/volumes");
    job =
        forks.startTemporaryCopy(
            volumeName,
            Ascii.truncate(volumeName, ResourceNames.MAX_LENGTH - suffix.length(), "") + suffix);
    renewals =
        PeriodicTask.start(
            "snapshot-lease", RENEWAL_INTERVAL, RENEWAL_INTERVAL, () -> forks.renewLease(job));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the snapshot's name once it is complete. */
  String awaitName() throws IOException {
    return forks.awaitCopy(job).path("name").asText();
  }

  @Override
  public void close() {
    renewals.close();
    deleteSnapshot();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void deleteSnapshot() {
    String name = job.path("name").asText();
    try {
      if (!ForkClient.isAborted(forks.cancelCopy(job))) {
        var _ = client.post("/volumes/close", Map.of("name", name));
        var _ = client.post("/volumes/purge", Map.of("name", name));
      }
    } catch (IOException e) {
      output.printNotice(
          "The temporary snapshot %s remains until its lease expires: %s"
              .formatted(name, ErrorMessages.describe(e)));
    }
  }
}
