package dev.mover.bench.drain;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import dev.mover.cli.api.ApiClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * When the switched moves of a drain passed each phase, by the API's records. Times are seconds
 * since the drain request.
 *
 * @param lastSwitches of the destinations, each of which contributes one time
 * @param meanConcurrency the moves between start and switch, until 90% had switched
 */
public record MovePhases(
    Quantiles started,
    Quantiles switched,
    Quantiles finished,
    Quantiles lastSwitches,
    double meanConcurrency,
    List<SizeClass> sizeClasses,
    List<Move> lastSwitched,
    List<Move> lastFinished) {
  private static final int LAST_MOVE_COUNT = 3;
  private static final long MIB = 1 << 20;

  /** All are 0 if there is no value. */
  public record Quantiles(double p50, double p90, double p99, double max) {
    static Quantiles fromValues(Collection<Double> values) {
      List<Double> sorted = values.stream().sorted().toList();
      return new Quantiles(
          selectValue(sorted, 50),
          selectValue(sorted, 90),
          selectValue(sorted, 99),
          selectValue(sorted, 100));
    }

    private static double selectValue(List<Double> sorted, int percent) {
      return sorted.isEmpty()
          ? 0
          : sorted.get((int) Math.ceilDiv((long) sorted.size() * percent, 100) - 1);
    }
  }

  /** {@code finishedSeconds} is that of the old copy's deletion, and negative before it. */
  public record Move(
      String name,
      String destination,
      long sizeBytes,
      double startedSeconds,
      double switchedSeconds,
      double finishedSeconds) {}

  /** The durations from start to switch and from switch to deletion, of moves of similar size. */
  public record SizeClass(
      String label,
      int moveCount,
      long totalBytes,
      Quantiles switched,
      Quantiles copyDuration,
      Quantiles deletionDelay) {}

  static MovePhases collectMoves(ApiClient api, List<String> namespaces, long startMillis)
      throws IOException {
    List<Move> moves = new ArrayList<>();
    api.forEachItem(
        "/moves",
        Map.of(),
        move -> {
          if (namespaces.contains(move.required("from").asText())
              && move.required("switchedAtMillis").asLong() >= startMillis) {
            moves.add(
                new Move(
                    move.required("name").asText(),
                    move.required("to").asText(),
                    move.required("totalBytes").asLong(),
                    readSeconds(move, "startedAtMillis", startMillis),
                    readSeconds(move, "switchedAtMillis", startMillis),
                    readSeconds(move, "finishedAtMillis", startMillis)));
          }
        });
    return fromMoves(moves);
  }

  public static MovePhases fromMoves(List<Move> moves) {
    Quantiles switched = computeQuantiles(moves, Move::switchedSeconds);
    Map<String, Double> lastSwitches = new HashMap<>();
    double activeSeconds = 0;
    for (Move move : moves) {
      lastSwitches.merge(move.destination(), move.switchedSeconds(), Math::max);
      activeSeconds +=
          Math.max(
              0,
              Math.min(move.switchedSeconds(), switched.p90())
                  - Math.max(0, move.startedSeconds()));
    }
    return new MovePhases(
        computeQuantiles(moves, Move::startedSeconds),
        switched,
        computeQuantiles(selectFinished(moves), Move::finishedSeconds),
        Quantiles.fromValues(lastSwitches.values()),
        moves.isEmpty() ? 0 : activeSeconds / switched.p90(),
        List.of(
            createSizeClass("under 1 MiB", moves, 0, MIB),
            createSizeClass("1 to 64 MiB", moves, MIB, 64 * MIB),
            createSizeClass("from 64 MiB", moves, 64 * MIB, Long.MAX_VALUE)),
        selectLast(moves, Move::switchedSeconds),
        selectLast(selectFinished(moves), Move::finishedSeconds));
  }

  private static double readSeconds(JsonNode move, String field, long startMillis) {
    return (move.required(field).asLong() - startMillis) / 1e3;
  }

  private static SizeClass createSizeClass(
      String label, List<Move> allMoves, long minBytes, long limitBytes) {
    List<Move> moves =
        allMoves.stream()
            .filter(move -> move.sizeBytes() >= minBytes && move.sizeBytes() < limitBytes)
            .toList();
    return new SizeClass(
        label,
        moves.size(),
        moves.stream().mapToLong(Move::sizeBytes).sum(),
        computeQuantiles(moves, Move::switchedSeconds),
        computeQuantiles(moves, move -> move.switchedSeconds() - move.startedSeconds()),
        computeQuantiles(
            selectFinished(moves), move -> move.finishedSeconds() - move.switchedSeconds()));
  }

  private static List<Move> selectFinished(List<Move> moves) {
    return moves.stream().filter(move -> move.finishedSeconds() >= 0).toList();
  }

  private static List<Move> selectLast(List<Move> moves, ToDoubleFunction<Move> getTime) {
    return moves.stream()
        .collect(Comparators.greatest(LAST_MOVE_COUNT, Comparator.comparingDouble(getTime)));
  }

  private static Quantiles computeQuantiles(List<Move> moves, ToDoubleFunction<Move> getValue) {
    return Quantiles.fromValues(moves.stream().map(getValue::applyAsDouble).toList());
  }
}
