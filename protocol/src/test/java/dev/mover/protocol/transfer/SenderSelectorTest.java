package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class SenderSelectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final List<String> SENDERS = List.of("a", "b", "slow");

  private record Request(String sender, long startNanos, long endNanos) {}

  private final SenderSelector selector = new SenderSelector();
  private long nowNanos;

  /** Each sender answers one request at a time; the slow one takes four times as long. */
  @Test
  void sharesFollowTheSendersSpeeds() {
    Map<String, Integer> counts = countRequests(/* slowMillis= */ 80, /* windowSize= */ 16);
    assertThat(counts.get("slow")).isBetween(900, 1100);
    assertThat(counts.get("a")).isBetween(3900, 4100);
  }

  @Test
  void leaderSendsItsFullShareOnlyIfTheOthersHaveQueues() {
    selector.recordRole("a", /* isLeader= */ true);
    assertThat(countRequests(/* slowMillis= */ 20, /* windowSize= */ 2).getOrDefault("a", 0))
        .isLessThan(900);
    assertThat(countRequests(/* slowMillis= */ 20, /* windowSize= */ 16).get("a"))
        .isBetween(2900, 3100);
  }

  private Map<String, Integer> countRequests(long slowMillis, int windowSize) {
    PriorityQueue<Request> requests =
        new PriorityQueue<>(Comparator.comparingLong(Request::endNanos));
    Map<String, Long> idleNanos = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (int index = 0; index < 9000; index++) {
      if (requests.size() == windowSize) {
        Request finished = requests.remove();
        nowNanos = finished.endNanos();
        selector.endRequest(finished.sender(), finished.startNanos(), nowNanos);
      }
      String sender = selector.beginRequest(SENDERS, index, nowNanos);
      long endNanos =
          Math.max(nowNanos, idleNanos.getOrDefault(sender, 0L))
              + (sender.equals("slow") ? slowMillis : 20) * MILLISECOND;
      idleNanos.put(sender, endNanos);
      counts.merge(sender, 1, Integer::sum);
      requests.add(new Request(sender, nowNanos, endNanos));
    }
    requests.forEach(
        last -> selector.endRequest(last.sender(), last.startNanos(), last.endNanos()));
    return counts;
  }

  @Test
  void requestIsLateOnlyIfAnotherSenderHasDeliveredAFullPieceMuchFaster() {
    SenderSelector.Search refused = selector.beginSearch(List.of("a"), true, 0);
    assertThat(refused.beginRequest(0)).isEqualTo("a");
    refused.endRequest(9 * MILLISECOND);
    SenderSelector.Search waiting = selector.beginSearch(List.of("slow", "a"), true, 0);
    assertThat(waiting.beginRequest(9 * MILLISECOND)).isEqualTo("slow");
    assertThat(waiting.isLate(900 * MILLISECOND, 900 * MILLISECOND)).isFalse();

    SenderSelector.Search answered = selector.beginSearch(List.of("a"), true, 0);
    assertThat(answered.beginRequest(900 * MILLISECOND)).isEqualTo("a");
    answered.recordFullPiece(950 * MILLISECOND);
    answered.endRequest(950 * MILLISECOND);

    assertThat(waiting.isLate(200 * MILLISECOND, 950 * MILLISECOND)).isFalse();
    assertThat(waiting.isLate(945 * MILLISECOND, 950 * MILLISECOND)).isTrue();
  }

  @Test
  void failedSenderIsTheLastChoiceUntilItsPenaltyDecays() {
    selector.recordFailure("a", 0);
    assertThat(selector.rankSenders(SENDERS, 0, 4_000 * MILLISECOND)).endsWith("a");
    assertThat(selector.rankSenders(SENDERS, 0, 60_000 * MILLISECOND)).startsWith("a");
  }
}
