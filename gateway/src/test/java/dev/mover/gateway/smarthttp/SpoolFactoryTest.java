package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.volume.nbd.UploadSpool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpoolFactoryTest {
  private static final int DISK_BYTES = 1 << 20;
  private static final int BODY_BYTES = DISK_BYTES / 64;

  private final Closer closer = Closer.create();
  private SpoolFactory spools;

  @BeforeEach
  void createFactory(@TempDir Path directory) {
    spools = new SpoolFactory(directory, new MemoryBudget(0), DISK_BYTES);
  }

  @AfterEach
  void closeSpools() throws IOException {
    closer.close();
  }

  @Test
  void theTokensOfOneRepositoryLeaveSpaceToOtherRepositories() throws IOException {
    for (int index = 0; index < 10; index++) {
      fillSpool("greedy", createClaims("greedy"));
    }

    assertThat(tryStoreBody("other", createClaims("other"), 8 * BODY_BYTES)).isTrue();
  }

  @Test
  void aTokenForAllRepositoriesLeavesSpaceToOtherTokens() throws IOException {
    Claims greedy = createClaims(Claims.ALL_RESOURCES);
    for (int index = 0; index < 10; index++) {
      fillSpool("repository-" + index, greedy);
    }

    assertThat(tryStoreBody("repository-0", createClaims("repository-0"), 8 * BODY_BYTES)).isTrue();
  }

  @Test
  void oneRepositoryLeavesSpaceToOtherUsesOfItsToken() throws IOException {
    Claims shared = createClaims(Claims.ALL_RESOURCES);
    fillSpool("greedy", shared);

    assertThat(tryStoreBody("other", shared, 8 * BODY_BYTES)).isTrue();
  }

  @Test
  void aSingleRequestMayUseTheWholeSpoolOnceOthersHaveEnded() throws IOException {
    fillSpool("web", createClaims("web"));
    closer.close();

    assertThat(tryStoreBody("web", createClaims("web"), DISK_BYTES)).isTrue();
    assertThat(tryStoreBody("other", createClaims("other"), 1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4 * BODY_BYTES, DISK_BYTES * 5 / 8, DISK_BYTES * 7 / 8})
  void responsesLeaveAQuarterOfTheSpoolToRequests(int responseBytes) throws IOException {
    for (int index = 0; index < 64; index++) {
      String resourceId = "repository-" + index;
      ResponseSpool response =
          closer.register(
              spools.createResponseSpool(
                  ResourceRoute.newBuilder().setId(resourceId).build(),
                  createClaims(resourceId),
                  /* isRefListing= */ false,
                  OutputStream.nullOutputStream()));
      response.write(ResponseProgress.KEEPALIVE.toByteArray());
      response.write(new byte[responseBytes]);
      if (index == 0) {
        assertThat(response.isStreaming()).isEqualTo(responseBytes > DISK_BYTES * 3 / 4);
      }
    }

    assertThat(tryStoreBody("web", createClaims("web"), DISK_BYTES / 4)).isTrue();
  }

  @Test
  void uploadsToOneVolumeLeaveSpaceToOtherVolumes() {
    List<UploadSpool.Usage> uploads = fillSpoolWithUploads("greedy");

    assertThat(uploads).hasSize(DISK_BYTES / BODY_BYTES * 9 / 16);
    assertThat(fillSpoolWithUploads("other")).isNotEmpty();
  }

  @Test
  void uploadsLeaveAQuarterOfTheSpoolToRequestsAndReleaseTheRest() throws IOException {
    List<UploadSpool.Usage> uploads =
        IntStream.range(0, 64)
            .mapToObj(index -> fillSpoolWithUploads("volume-" + index))
            .flatMap(List::stream)
            .toList();

    assertThat(tryStoreBody("web", createClaims("web"), DISK_BYTES / 4)).isTrue();
    assertThat(tryStoreBody("api", createClaims("api"), DISK_BYTES * 3 / 4)).isFalse();
    uploads.forEach(UploadSpool.Usage::close);
    assertThat(tryStoreBody("api", createClaims("api"), DISK_BYTES * 3 / 4)).isTrue();
  }

  @Test
  void uploadsUseThreeQuartersOfTheFreeSpaceOfANearlyFullDisk(@TempDir Path directory) {
    AtomicLong usableBytes = new AtomicLong();
    spools = new SpoolFactory(directory, new MemoryBudget(0), DISK_BYTES, usableBytes::get);

    // The second round shows that closed uploads no longer count.
    for (int round = 0; round < 2; round++) {
      usableBytes.set(12 * BODY_BYTES);
      List<UploadSpool.Usage> uploads =
          Stream.generate(() -> spools.createUploadUsage("volume"))
              .takeWhile(usage -> usage.tryAddBytes(BODY_BYTES))
              .peek(_ -> usableBytes.addAndGet(-BODY_BYTES))
              .toList();

      assertThat(uploads).hasSize(9);
      uploads.forEach(UploadSpool.Usage::close);
    }
  }

  /** Returns the uploads that were accepted. */
  private List<UploadSpool.Usage> fillSpoolWithUploads(String resourceId) {
    return Stream.generate(() -> spools.createUploadUsage(resourceId))
        .limit(DISK_BYTES / BODY_BYTES)
        .filter(usage -> usage.tryAddBytes(BODY_BYTES))
        .toList();
  }

  private void fillSpool(String resourceId, Claims claims) throws IOException {
    for (int index = 0; index < DISK_BYTES / BODY_BYTES; index++) {
      var _ = tryStoreBody(resourceId, claims, BODY_BYTES);
    }
  }

  private boolean tryStoreBody(String resourceId, Claims claims, int sizeBytes) throws IOException {
    ResourceRoute repository = ResourceRoute.newBuilder().setId(resourceId).build();
    Spool spool = closer.register(spools.createSpool(repository, claims));
    try {
      spool.readFrom(new ByteArrayInputStream(new byte[sizeBytes]), sizeBytes, Long.MAX_VALUE);
      return true;
    } catch (HttpError e) {
      assertThat(e).hasMessageContaining("gateway.maxSpoolSize");
      spool.close();
      return false;
    }
  }

  private static Claims createClaims(String resourceId) {
    return Claims.create(Scope.WRITE, resourceId, Claims.NO_EXPIRY);
  }
}
