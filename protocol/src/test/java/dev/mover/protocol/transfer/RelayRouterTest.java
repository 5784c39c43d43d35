package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayRouterTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final List<String> RECEIVERS = List.of("a", "b", "c");

  private final LateRelay verdictOfA = new LateRelay();
  private final LateRelay verdictOfC = new LateRelay();
  private final RelayRouter routerOfA = new RelayRouter(RECEIVERS, "a", verdictOfA);
  private final RelayRouter routerOfC = new RelayRouter(RECEIVERS, "c", verdictOfC);

  @Test
  void relayThatWaitsForASlowSourceIsNotLate() {
    assertThat(routerOfA.abandonIfLate("c", 3 * SECOND, SECOND, 0)).isFalse();
    assertThat(listRelays(routerOfA, 0)).contains("c");
  }

  @Test
  void lateRelayFetchesNothingFromTheSourceUntilTheVerdictExpires() {
    assertThat(routerOfA.abandonIfLate("c", SECOND, SECOND / 10, 0)).isTrue();
    verdictOfC.mergeVerdict(verdictOfA.getVerdict(0), 0);

    assertThat(listRelays(routerOfA, 0)).containsOnly("source", "b");
    assertThat(listRelays(routerOfC, 0)).containsOnly("a", "b");

    verdictOfC.mergeVerdict(verdictOfA.getVerdict(31 * SECOND), SECOND);
    assertThat(listRelays(routerOfC, SECOND)).containsOnly("source", "a", "b");
  }

  @Test
  void verdictLastsLongerEachTimeThatItIsRepeated() {
    long nowNanos = 0;
    for (long expectedSeconds : new long[] {2, 8, 30, 30}) {
      assertThat(routerOfA.abandonIfLate("c", SECOND, 0, nowNanos)).isTrue();
      nowNanos += expectedSeconds * SECOND;
      assertThat(verdictOfA.isLate("c", nowNanos)).isTrue();
      assertThat(verdictOfA.isLate("c", ++nowNanos)).isFalse();
    }
    assertThat(routerOfA.abandonIfLate("c", SECOND, 0, nowNanos + 100 * SECOND)).isTrue();
    assertThat(verdictOfA.isLate("c", nowNanos + 103 * SECOND)).isFalse();
  }

  @Test
  void concurrentVerdictsConverge() {
    assertThat(routerOfA.abandonIfLate("c", SECOND, 0, 0)).isTrue();
    assertThat(routerOfC.abandonIfLate("a", SECOND, 0, 0)).isTrue();

    verdictOfA.mergeVerdict(verdictOfC.getVerdict(0), 0);
    verdictOfC.mergeVerdict(verdictOfA.getVerdict(0), 0);

    assertThat(verdictOfA.getVerdict(0)).isEqualTo(verdictOfC.getVerdict(0));
  }

  @Test
  void verdictChangesAtMostOnceASecond() {
    assertThat(routerOfA.abandonIfLate("c", SECOND, 0, 0)).isTrue();
    assertThat(routerOfA.abandonIfLate("b", SECOND, 0, SECOND / 2)).isFalse();
    assertThat(routerOfA.abandonIfLate("b", SECOND, 0, SECOND)).isTrue();
  }

  @Test
  void lateRelayBlamesNoOther() {
    assertThat(routerOfA.abandonIfLate("c", SECOND, 0, 0)).isTrue();
    verdictOfC.mergeVerdict(verdictOfA.getVerdict(0), 0);

    assertThat(routerOfC.abandonIfLate("a", 5 * SECOND, 0, 5 * SECOND)).isFalse();
    assertThat(verdictOfC.isLate("c", 5 * SECOND)).isTrue();
  }

  @Test
  void verdictAbandonsNoRequestThatHasBarelyWaited() {
    assertThat(routerOfA.abandonIfLate("c", SECOND, 0, 0)).isTrue();
    assertThat(routerOfA.abandonIfLate("c", SECOND / 20, 0, 0)).isFalse();
  }

  private static List<String> listRelays(RelayRouter router, long nowNanos) {
    return IntStream.range(0, RECEIVERS.size())
        .mapToObj(hash -> router.findRelay(hash, nowNanos).orElse("source"))
        .toList();
  }
}
