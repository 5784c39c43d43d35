package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A delete reaches storage while the directory is erased. */
final class UnrecordedDeleteTest extends RecoveryTestBase {
  @Test
  void deleteThatHasTakenEffectIsNotReportedAsRefused() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 100);
    Map<String, String> fields = Map.of("name", repository.getName());
    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();

    HttpResponse<String> response = gateway.tryPostJson("/repositories/delete", fields);

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("has taken effect");
    runMover("directory rebuild");
    gateway.postJson("/repositories/restore", fields);
    repository.assertContent();
  }
}
