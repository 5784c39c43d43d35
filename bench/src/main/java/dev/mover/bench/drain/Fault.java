package dev.mover.bench.drain;

import com.google.common.base.CaseFormat;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A failure that the drain benchmark can inject. */
public enum Fault {
  SOURCE_LEADER_KILL,
  /** SIGSTOP: the node's connections stay open, so its peers detect the failure only by timeout. */
  SOURCE_LEADER_STOP,
  DESTINATION_LEADER_KILL,
  GATEWAY_KILL,
  ROLLING_RESTART;

  /**
   * {@code delay} starts at the drain request. A failed node is restored after {@code duration}.
   */
  public record Schedule(Fault fault, Duration delay, Duration duration) {}

  /**
   * One action on a node.
   *
   * @param offsetSeconds the time since the drain request
   * @param stallMillis the slowest probe write that was in progress between this step and the next
   */
  public record Step(String action, double offsetSeconds, double stallMillis) {}

  /** The steps of an injected fault, in order. */
  public record Result(Fault fault, List<Step> steps) {
    public Step findLongestStall() {
      return Collections.max(steps, Comparator.comparingDouble(Step::stallMillis));
    }
  }

  @Override
  public String toString() {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
  }
}
