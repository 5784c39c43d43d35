package dev.mover.faults.nemesis;

import com.google.common.collect.Maps;
import dev.mover.faults.history.Call;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The distribution of the number of acknowledged writes in each second under load. */
public record WriteRate(long mean, long median, long max) {
  /** Returns the rates of ref writes and block writes in the whole seconds of an interval. */
  static Map<String, WriteRate> computeRates(
      List<Call> calls, long startMicros, Duration duration) {
    int secondCount = Math.toIntExact(duration.toSeconds());
    Map<String, long[]> countsByOperation = new TreeMap<>();
    for (Call call : calls) {
      long second = TimeUnit.MICROSECONDS.toSeconds(call.endMicros() - startMicros);
      if (isAcknowledgedWrite(call) && call.endMicros() >= startMicros && second < secondCount) {
        String operation = call.operation().getClass().getSimpleName();
        countsByOperation.computeIfAbsent(operation, _ -> new long[secondCount])[(int) second]++;
      }
    }
    return new TreeMap<>(Maps.transformValues(countsByOperation, WriteRate::summarizeCounts));
  }

  /** A push to the source of an import has no gateway. */
  private static boolean isAcknowledgedWrite(Call call) {
    return call.outcome() == Outcome.OK
        && (call.operation() instanceof Operation.BlockWrite
            || (call.operation() instanceof Operation.RefWrite && !call.gateway().isEmpty()));
  }

  private static WriteRate summarizeCounts(long[] counts) {
    long[] sorted = LongStream.of(counts).sorted().toArray();
    return new WriteRate(
        LongStream.of(sorted).sum() / sorted.length,
        sorted[sorted.length / 2],
        sorted[sorted.length - 1]);
  }
}
