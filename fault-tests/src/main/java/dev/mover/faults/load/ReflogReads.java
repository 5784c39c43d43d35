package dev.mover.faults.load;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.cli.api.ReflogClient;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads and records a repository's reflog. */
final class ReflogReads {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private ReflogReads() {}

  static void readNewestEntries(ClientContext context, Resource resource, int maxCount)
      throws IOException {
    Gateway gateway = context.selectGateway();
    long startMicros = context.history().getTimeMicros();
    List<Operation.ReflogRead.Entry> entries = new ArrayList<>();
    new ReflogClient(gateway.api(), resource.name(), resource.id())
        .visitNewestFirst(
            entry ->
                entries.add(MAPPER.treeToValue(entry, Operation.ReflogRead.Entry.class))
                    && entries.size() < maxCount);
    context
        .history()
        .recordCall(
            startMicros,
            resource.getHistoryKey(),
            gateway.id(),
            new Operation.ReflogRead(entries.reversed()),
            Outcome.OK,
            "");
  }
}
