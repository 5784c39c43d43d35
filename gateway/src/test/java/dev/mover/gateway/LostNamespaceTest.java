package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static dev.mover.gateway.ScriptedNamespace.replyWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.gateway.routing.RequestClass;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriterFence;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A namespace is declared lost while the gateway waits for its answer. */
final class LostNamespaceTest {
  private static final ByteString BODY = ByteString.copyFromUtf8("body");
  private static final ByteString RECOVERED = ByteString.copyFromUtf8("recovered");

  private FakeCluster cluster;
  private Router router;
  private ResourceRoute repository;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster();
    router = cluster.createRouter(Duration.ofMinutes(1));
    repository = cluster.findById(RESOURCE_ID).orElseThrow();
    cluster.source.readResponse = ByteString.copyFromUtf8("lost")::writeTo;
    cluster.destination.readResponse = RECOVERED::writeTo;
    cluster.destination.setReplies(() -> createSuccess().setOutcome(RECOVERED).build());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void replaysAStreamedWriteAtTheRecoveredCopy() throws IOException {
    recoverBeforeAnswer(() -> cluster.lostNamespaces.add("ns-1"));

    assertThat(router.write(RESOURCE_ID, WriterFence.getDefaultInstance(), BODY::writeTo))
        .isEqualTo(RECOVERED);
  }

  @Test
  void replaysAMultiplexedWriteAtTheRecoveredCopy() {
    var _ = router.writeAsync(repository, BODY).join();
    recoverBeforeAnswer(() -> cluster.lostNamespaces.add("ns-1"));

    assertThat(router.writeAsync(repository, BODY).join()).isEqualTo(RECOVERED);
  }

  @Test
  void replaysAWriteAfterANewIncarnationHasTakenTheName() {
    recoverBeforeAnswer(() -> cluster.replaceIncarnation("ns-1"));

    assertThat(router.writeAsync(repository, BODY).join()).isEqualTo(RECOVERED);
  }

  @Test
  void replaysAReadAtTheRecoveredCopy() {
    recoverBeforeAnswer(() -> cluster.lostNamespaces.add("ns-1"));

    assertThat(router.readAsync(RequestClass.READ, repository, BODY).join()).contains(RECOVERED);
  }

  @Test
  void failsStreamedReadsThatHaveBegun() throws IOException {
    try (InputStream volume = router.read(RESOURCE_ID, 0, BODY::writeTo);
        InputStream pack = router.readRepository(repository, BODY::writeTo)) {
      cluster.lostNamespaces.add("ns-1");

      assertThatThrownBy(volume::readAllBytes).hasMessageContaining("declared lost");
      assertThatThrownBy(() -> pack.transferTo(OutputStream.nullOutputStream()))
          .hasMessageContaining("declared lost");
    }
  }

  /** One probe in 20 ms would not reach every queued request within the hold timeout. */
  @Test
  void refusesEveryQueuedRequestOnceItsResourceIsLost() throws IOException {
    var _ = cluster.getClient("ns-1").getLeaderAddress();
    cluster.lostNamespaces.add("ns-1");
    List<CompletableFuture<ByteString>> writes =
        Stream.generate(() -> router.writeAsync(repository, BODY)).limit(4_000).toList();

    cluster.resourcesById.remove(RESOURCE_ID);

    for (CompletableFuture<ByteString> write : writes) {
      assertThatThrownBy(write::join).hasMessageContaining("the resource does not exist");
    }
  }

  @Test
  void stopsActivatingADestinationOnceTheResourceIsRecovered() {
    Route destination = Route.newBuilder().setNamespace("ns-2").setEpoch(2).build();
    cluster.source.setReplies(
        replyWith(
            AccessResponse.Status.MOVED,
            CopyRecord.newBuilder().setState(CopyState.SEALED).setSuccessor(destination).build()),
        () -> createSuccess().setOutcome(RECOVERED).build());
    cluster.destination.refusesCommands = true;
    cluster.destination.setReplies(
        () -> {
          cluster.advanceRoute(
              RESOURCE_ID, Route.newBuilder().setNamespace("ns-1").setEpoch(3).build());
          return AccessResponse.newBuilder()
              .setStatus(AccessResponse.Status.NOT_ACTIVE)
              .setRecord(CopyRecord.newBuilder().setState(CopyState.STAGING))
              .build();
        });

    assertThat(router.writeAsync(repository, BODY).join()).isEqualTo(RECOVERED);
  }

  private void recoverBeforeAnswer(Runnable declaration) {
    cluster.source.setReplies(
        () -> {
          declaration.run();
          cluster.advanceRoute(
              RESOURCE_ID, Route.newBuilder().setNamespace("ns-2").setEpoch(2).build());
          return createSuccess().build();
        });
  }

  private static AccessResponse.Builder createSuccess() {
    return AccessResponse.newBuilder().setStatus(AccessResponse.Status.OK);
  }
}
