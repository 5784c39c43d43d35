package dev.mover.gateway.api.drain;

import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DailyWindow;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.directory.DailyWindows;
import java.util.List;
import java.util.stream.Stream;

/** Parses the fields that the requests for drains, plans and rebalances share. */
final class DrainOptions {
  static final int MAX_NAMESPACE_COUNT = 1000;

  /** Coordinators list the unfinished moves every second. */
  private static final int MAX_CONCURRENCY = 8_192;

  private DrainOptions() {}

  /** Returns the names of the shared fields, and {@code otherNames}. */
  static String[] listFields(String... otherNames) {
    return Stream.concat(
            Stream.of(otherNames), Stream.of("to", "concurrency", "maxBytesPerSecond", "window"))
        .toArray(String[]::new);
  }

  static PlanDrainRequest parseOptions(Parameters parameters, List<String> sources)
      throws HttpError {
    PlanDrainRequest.Builder options =
        PlanDrainRequest.newBuilder()
            .setNamespace(sources.getFirst())
            .addAllOtherNamespaces(sources.subList(1, sources.size()))
            .addAllDestinations(parameters.getStrings("to", MAX_NAMESPACE_COUNT))
            .setConcurrency(parseConcurrency(parameters))
            .setMaxBytesPerSecond(parseBandwidth(parameters));
    if (parameters.hasField("window")) {
      options.setWindow(parseWindow(parameters));
    }
    return options.build();
  }

  /** Returns the distinct names of the field {@code namespaces}, or else {@code namespace}. */
  static List<String> parseSources(Parameters parameters) throws HttpError {
    if (!parameters.hasField("namespaces")) {
      return List.of(parameters.getString("namespace"));
    }
    List<String> names = parameters.getStrings("namespaces", MAX_NAMESPACE_COUNT);
    if (names.isEmpty() || parameters.hasField("namespace")) {
      throw HttpError.invalidArgument(
          "field 'namespaces' must list a namespace, and excludes 'namespace'");
    }
    return names.stream().distinct().toList();
  }

  static int parseConcurrency(Parameters parameters) throws HttpError {
    return (int) parameters.getLongOrDefault("concurrency", 1, MAX_CONCURRENCY, 0);
  }

  static long parseBandwidth(Parameters parameters) throws HttpError {
    return parameters.getLongOrDefault("maxBytesPerSecond", 0, Long.MAX_VALUE, 0);
  }

  static DailyWindow parseWindow(Parameters parameters) throws HttpError {
    try {
      return DailyWindows.parseWindow(parameters.getString("window"));
    } catch (IllegalArgumentException e) {
      throw HttpError.invalidArgument(String.valueOf(e.getMessage()));
    }
  }
}
