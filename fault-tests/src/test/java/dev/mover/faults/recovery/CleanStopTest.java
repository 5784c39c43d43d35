package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class CleanStopTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings().with("log.checkpointInterval", "1d");
  }

  @Test
  void stoppedMemberLeavesNothingToRedo() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    String nodeId = source.awaitLeader();
    long appliedIndex = cluster.getGroupStatus(nodeId).getAppliedIndex();

    cluster.getCluster().stopNode(nodeId);

    assertThat(NamespaceState.readDurableIndex(getDataDirectory(nodeId)))
        .isGreaterThanOrEqualTo(appliedIndex);
    source.startMembers();
    awaitCompleteReplicas(repository, source);
    awaitCompleteReplicas(volume, source);
  }
}
