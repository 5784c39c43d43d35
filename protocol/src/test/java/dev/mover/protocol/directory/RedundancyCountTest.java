package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RedundancyCountTest {
  @Test
  void aLearnerIsAReadyReplicaOnlyOnceItHasItsCopies() {
    NamespaceStatus.Builder status = NamespaceStatus.newBuilder();
    for (int index = 0; index < 3; index++) {
      status
          .addReportsBuilder()
          .addAllMembers(Collections.nCopies(3, NodeAddress.getDefaultInstance()))
          .setReady(true)
          .setVoterCount(2)
          .setConfiguredReplicaCount(3);
    }
    StorageReport.Builder learner = status.getReportsBuilder(2).setLearner(true);

    learner.setRepairBacklog(1);
    assertThat(Redundancy.ofNamespace(status.build())).isEqualTo(new Redundancy(2, 3));
    assertThat(Redundancy.isReadyMember(learner.build())).isFalse();

    learner.setRepairBacklog(0);
    assertThat(Redundancy.ofNamespace(status.build())).isEqualTo(new Redundancy(3, 3));
  }
}
