package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatherPolicyTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final GatherPolicy policy = new GatherPolicy(0);

  @Test
  void replacementsOfAcknowledgedWritesFormOneBatch() {
    policy.recordCompletion(0);
    policy.startRefill(32, 3 * MILLISECOND_NANOS);
    policy.recordArrival(MILLISECOND_NANOS);

    assertThat(policy.isBatchComplete(31, 0)).isFalse();
    assertThat(policy.isBatchComplete(32, 1)).isFalse();
    assertThat(policy.isBatchComplete(32, 0)).isTrue();
    assertThat(policy.getDeadlineNanos()).isEqualTo(3 * MILLISECOND_NANOS / 2);
  }

  @Test
  void deepQueueIsGatheredAlthoughItsReplacementsAreLate() {
    policy.recordCompletion(0);
    policy.startRefill(32, 20 * MILLISECOND_NANOS);
    policy.recordArrival(5 * MILLISECOND_NANOS);

    assertThat(policy.isBatchComplete(1, 1)).isFalse();
  }

  @Test
  void independentWritesDoNotWaitUntilTheClientReplacesOne() {
    policy.recordCompletion(0);
    policy.startRefill(1, 20 * MILLISECOND_NANOS);
    policy.recordArrival(10 * MILLISECOND_NANOS);
    policy.recordSend(10 * MILLISECOND_NANOS);
    policy.recordArrival(11 * MILLISECOND_NANOS);
    assertThat(policy.isBatchComplete(1, 1)).isTrue();

    policy.recordCompletion(30 * MILLISECOND_NANOS);
    policy.recordArrival(31 * MILLISECOND_NANOS);

    assertThat(policy.isBatchComplete(1, 1)).isFalse();
  }
}
