package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatherPolicyTest {
  private final GatherPolicy policy = new GatherPolicy();

  @Test
  void deepQueueFormsTwoBatches() {
    policy.recordCompletion(32);

    assertThat(policy.isBatchComplete(15, 0)).isFalse();
    assertThat(policy.isBatchComplete(15, 16)).isFalse();
    assertThat(policy.isBatchComplete(16, 16)).isTrue();
  }

  @Test
  void deepQueueIsGatheredAlthoughItsReplacementsAreLate() {
    policy.recordCompletion(32);
    policy.recordCompletion(16);

    assertThat(policy.isBatchComplete(8, 0)).isFalse();
  }

  @Test
  void writesOfAShallowQueueDoNotWait() {
    assertThat(policy.isBatchComplete(1, 3)).isTrue();
    assertThat(policy.isBatchComplete(1, 4)).isFalse();
  }

  @Test
  void writesNoLongerWaitSoonAfterABurst() {
    policy.recordCompletion(32);
    for (int count = 0; count < 16; count++) {
      policy.recordCompletion(1);
    }

    assertThat(policy.isBatchComplete(1, 0)).isTrue();
  }
}
