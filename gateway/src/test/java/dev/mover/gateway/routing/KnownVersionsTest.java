package dev.mover.gateway.routing;

import static dev.mover.protocol.routing.ReplayProcedure.NO_VERSION;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KnownVersionsTest {
  private final KnownVersions versions = new KnownVersions();

  @Test
  void versionExpiresUnlessStorageReportsItAgain() {
    assertThat(versions.getVersion("id", 1, 0)).isEqualTo(NO_VERSION);

    versions.recordVersion("id", 1, 7, 0);
    versions.recordVersion("id", 1, 7, SECONDS.toNanos(20));
    versions.recordVersion("id", 1, 6, SECONDS.toNanos(40));

    assertThat(versions.getVersion("id", 1, SECONDS.toNanos(45))).isEqualTo(7);
    assertThat(versions.getVersion("id", 1, SECONDS.toNanos(55))).isEqualTo(NO_VERSION);
  }
}
