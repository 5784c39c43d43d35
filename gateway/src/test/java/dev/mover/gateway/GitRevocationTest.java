package dev.mover.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GitRevocationTest extends GitServiceFixture {
  @ParameterizedTest
  @CsvSource({
    "git-receive-pack, 200",
    "git-receive-pack, 2000000",
    "git-upload-pack, 200",
    "git-upload-pack, 2000"
  })
  void refusesABodyThatEndsAfterTheRevocation(String service, int sizeBytes) throws IOException {
    assertRefusedAfterRevocation(service, createPushBody(sizeBytes), sizeBytes);
  }

  /** Unlike other small fetch requests, it is not passed on to be authenticated again. */
  @Test
  void refusesARefListingThatEndsAfterTheRevocation() throws IOException {
    byte[] body = "0014command=ls-refs\n0000".getBytes(US_ASCII);
    assertRefusedAfterRevocation("git-upload-pack", body, body.length);
  }

  private void assertRefusedAfterRevocation(String service, byte[] body, int sizeBytes)
      throws IOException {
    Claims claims = Claims.create(Scope.WRITE, FakeCluster.RESOURCE_ID, Claims.NO_EXPIRY);
    try (RawRequest request =
        new RawRequest(
            port,
            "/" + FakeCluster.NAME + ".git/" + service,
            tokens.encodeToken(claims),
            "application/x-" + service + "-request",
            sizeBytes)) {
      cluster.revokedTokenIds.add(claims.tokenId());
      request.sendBytes(Arrays.copyOf(body, Math.min(sizeBytes, 2000)));

      assertThat(request.awaitStatus()).isEqualTo(401);
      assertThat(cluster.source.bodies).isEmpty();
    }
  }
}
