package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiException;
import dev.mover.faults.history.History;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;

/** The gateways, the history and the random numbers of one client thread. */
record ClientContext(List<Gateway> gateways, History history, Random random) {
  /** Returns a context for another thread. */
  ClientContext forkContext() {
    return new ClientContext(gateways, history, new Random(random.nextLong()));
  }

  <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  Gateway selectGateway() {
    return selectItem(gateways);
  }

  TlsTrust getTrust() {
    return gateways.getFirst().api().getTrust();
  }

  void sleepUpTo(Duration limit) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(random.nextLong(limit.toNanos() + 1)));
  }

  /** Sends and records an API request that belongs to no single resource. */
  @CanIgnoreReturnValue
  JsonNode postRequest(String path, Map<String, ?> body) throws IOException {
    return postRequest("", path, body, _ -> new Operation.ApiRequest(path, body.toString()));
  }

  /** Sends and records an API request. {@code operation} receives the response, if there is one. */
  @CanIgnoreReturnValue
  JsonNode postRequest(
      String resourceKey,
      String path,
      Map<String, ?> body,
      Function<Optional<JsonNode>, Operation> operation)
      throws IOException {
    Gateway gateway = selectGateway();
    long startMicros = history.getTimeMicros();
    try {
      JsonNode response = gateway.api().post(path, body);
      history.recordCall(
          startMicros,
          resourceKey,
          gateway.id(),
          operation.apply(Optional.of(response)),
          Outcome.OK,
          "");
      return response;
    } catch (IOException e) {
      history.recordCall(
          startMicros,
          resourceKey,
          gateway.id(),
          operation.apply(Optional.empty()),
          classifyFailure(e),
          e.toString());
      throw e;
    }
  }

  static Outcome classifyFailure(IOException failure) {
    if (!(failure instanceof ApiException response)
        || response.getStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
      return Outcome.UNKNOWN;
    }
    return response.getStatus() == HttpURLConnection.HTTP_NOT_FOUND
        ? Outcome.NOT_FOUND
        : Outcome.REFUSED;
  }

  /** Creates {@code name}, or returns the resource that holds it after an earlier attempt. */
  Resource createResource(Resource.Kind kind, String name) throws IOException {
    JsonNode resource;
    try {
      resource =
          postRequest(
              kind.path,
              switch (kind) {
                case REPOSITORY -> Map.of("name", name);
                case VOLUME -> Map.of("name", name, "sizeBytes", BlockCodec.VOLUME_BYTES);
              });
    } catch (IOException e) {
      resource =
          selectGateway().api().get(kind.path + "/show", Map.of("name", name, "replicas", false));
      if (!resource.path("state").asText().equals("LIVE")) {
        throw e;
      }
    }
    return new Resource(kind, name, resource.path("id").asText());
  }
}
