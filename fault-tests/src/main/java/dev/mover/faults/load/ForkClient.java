package dev.mover.faults.load;

import dev.mover.cli.api.ApiClient;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies busy resources. The whole content of a copy is recorded as one read of its source, between
 * the request and the completion, so the checkers require it to be one instant of that interval.
 * Most copies are then deleted; the others get a write, and their replicas are compared at the end.
 */
final class ForkClient {
  private static final int MAX_KEPT_COUNT = 6;
  private static final int KEPT_INTERVAL = 4;

  /** A copy whose request was sent. */
  private record Attempt(Resource source, String name, boolean isKept, long startMicros) {}

  private final ClientContext context;
  private final String prefix;
  private final List<Resource> sources;
  private final List<ResourceClient> keptCopies = new ArrayList<>();
  private @Nullable Attempt attempt;
  private int attemptCount;

  ForkClient(ClientContext context, String prefix, List<Resource> sources) {
    this.context = context;
    this.prefix = prefix;
    this.sources = List.copyOf(sources);
  }

  List<ResourceClient> listKeptCopies() {
    return keptCopies;
  }

  void runStep() throws IOException {
    if (attempt == null) {
      startCopy();
    }
    finishCopy();
  }

  /** Throws while the latest copy is unfinished. */
  void finishCopy() throws IOException {
    Attempt current = attempt;
    if (current == null) {
      return;
    }
    Optional<Resource> copy = awaitCopy(current);
    if (copy.isPresent()) {
      long endMicros = context.history().getTimeMicros();
      context
          .history()
          .recordInterval(
              current.startMicros(),
              endMicros,
              current.source().getHistoryKey(),
              readContent(current.source(), copy.get()));
    }
    attempt = null;
    if (copy.isPresent() && current.isKept()) {
      KeptCopy kept = new KeptCopy(context, copy.get());
      keptCopies.add(kept);
      kept.writeData();
    } else if (copy.isPresent()) {
      context.postRequest(copy.get().kind().deletePath, Map.of("name", current.name()));
    }
  }

  private void startCopy() throws IOException {
    Resource source = context.selectItem(sources);
    boolean isKept = ++attemptCount % KEPT_INTERVAL == 0 && keptCopies.size() < MAX_KEPT_COUNT;
    String name = prefix + "-" + attemptCount;
    attempt = new Attempt(source, name, isKept, context.history().getTimeMicros());
    context.postRequest(
        source.kind().path + "/copy",
        Map.of("name", source.name(), "newName", name, "readOnly", !isKept));
  }

  /** Returns empty if the copy was aborted, or has never begun. */
  private Optional<Resource> awaitCopy(Attempt current) throws IOException {
    ApiClient api = context.selectGateway().api();
    Resource.Kind kind = current.source().kind();
    String id;
    String state;
    try {
      id =
          api.get(kind.path + "/show", Map.of("name", current.name(), "replicas", false))
              .path("id")
              .asText();
      state = api.get("/copy-jobs/" + id, Map.of("waitMillis", 10_000)).path("state").asText();
    } catch (IOException e) {
      if (ClientContext.classifyFailure(e) == Outcome.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
    if (state.equals("COPYING")) {
      throw new IOException(current.name() + " is still being copied");
    }
    return Optional.of(new Resource(kind, current.name(), id))
        .filter(_ -> state.equals("COMPLETED"));
  }

  private Operation readContent(Resource source, Resource copy) throws IOException {
    return switch (source.kind()) {
      case REPOSITORY -> new Operation.RefRead(KeptCopy.listRefs(context, copy));
      case VOLUME ->
          new BlockCodec(source.id()).decodeBlocks(0, KeptCopy.readBlocks(context, copy));
    };
  }
}
