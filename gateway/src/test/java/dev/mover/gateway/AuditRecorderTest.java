package dev.mover.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import dev.mover.directory.AuditQueue;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryMethods;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Durability;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.InMemoryKeyValueStore;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditRecorderTest {
  private static final AuditEvent EVENT =
      AuditRecorder.createEvent("repository.delete", "acme/web", "");

  /** The statuses of a timeout during the call, the connection attempt, or an earlier call. */
  private static final Set<RpcException.Status> TIMEOUT_STATUSES =
      Set.of(
          RpcException.Status.TIMEOUT,
          RpcException.Status.UNREACHABLE,
          RpcException.Status.DISCONNECTED);

  private final DirectoryStateMachine state =
      new DirectoryStateMachine(new InMemoryKeyValueStore());
  private final ClusterSecret secret = ClusterSecret.generate();
  private final RpcClient client = new RpcClient(secret);
  private RpcServer server;
  private ApiRequest request;
  private Path queueDirectory;
  private volatile boolean appliesCommands = true;
  private volatile boolean answersCommands = true;

  @BeforeEach
  void startDirectory(@TempDir Path dataDirectory) throws IOException {
    queueDirectory = dataDirectory.resolve("audit");
    server = RpcServer.start("127.0.0.1:0", secret);
    server.register(DirectoryMethods.EXECUTE, this::executeBatch);
    request =
        new ApiRequest(
            Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY),
            "",
            new Parameters(new ObjectMapper().createObjectNode(), false, List.of()),
            "host",
            MemoryBudget.PROCESS.getAccount(MemoryPool.RESPONSES));
  }

  @AfterEach
  void stopDirectory() {
    client.close();
    server.close();
  }

  @Test
  void eventIsDurableBeforeItsActionBegins() throws IOException {
    setDirectoryAvailable(false);

    List<AuditEvent> events =
        openRecorder()
            .runRecorded(
                request,
                EVENT,
                Durability.REQUIRED,
                () -> {
                  setDirectoryAvailable(true);
                  forwardEvents(openRecorder());
                  return listEvents();
                });

    assertThat(events).extracting(AuditEvent::getActor).containsExactly(request.claims().tokenId());
    assertThat(events.getFirst().getDetail()).startsWith("(occurred at ");
    assertThat(queueDirectory).isEmptyDirectory();
  }

  @Test
  void eventOfAnOutageSurvivesTheLossOfTheGatewayDisk() throws IOException {
    setDirectoryAvailable(false);
    Path replicaDirectory = queueDirectory.resolveSibling("replica");
    AuditQueue replica = AuditQueue.open(replicaDirectory, InstantSource.system());
    openRecorder()
        .withReplicator((command, _) -> replica.storeEvent(command))
        .runRecorded(request, EVENT, Durability.REQUIRED, () -> "");
    MoreFiles.deleteRecursively(queueDirectory);
    setDirectoryAvailable(true);

    queueDirectory = replicaDirectory;
    forwardEvents(openRecorder());

    assertThat(listEvents()).hasSize(1);
  }

  @Test
  void withoutDirectoryAndStorageNodesOnlyABestEffortActionRuns() throws IOException {
    setDirectoryAvailable(false);
    AuditRecorder recorder =
        openRecorder()
            .withReplicator(
                (_, _) -> {
                  throw new IOException("scripted failure");
                });
    AtomicBoolean hasRun = new AtomicBoolean();

    assertThatThrownBy(
            () ->
                recorder.runRecorded(
                    request, EVENT, Durability.REQUIRED, () -> hasRun.getAndSet(true)))
        .hasMessageContaining("was not attempted");
    assertThat(hasRun).isFalse();
    recorder.runRecorded(request, EVENT, Durability.BEST_EFFORT, () -> hasRun.getAndSet(true));
    assertThat(hasRun).isTrue();

    setDirectoryAvailable(true);
    forwardEvents(recorder);
    assertThat(listEvents())
        .extracting(AuditEvent::getAction)
        .containsExactly("repository.delete", "repository.delete.failed", "repository.delete");
  }

  @Test
  void eventWhoseAnswerWasLostIsRecordedOnce() throws IOException {
    answersCommands = false;
    AuditRecorder recorder = openRecorder();
    recorder.runRecorded(request, EVENT, Durability.REQUIRED, () -> "");
    answersCommands = true;

    forwardEvents(recorder);

    assertThat(listEvents()).hasSize(1);
  }

  @Test
  void failedActionGetsASecondEvent() throws IOException {
    setDirectoryAvailable(false);
    AuditRecorder recorder = openRecorder();
    HttpError refusal = HttpError.refused("scripted refusal");

    assertThatThrownBy(
            () ->
                recorder.runRecorded(
                    request,
                    EVENT,
                    Durability.REQUIRED,
                    () -> {
                      throw refusal;
                    }))
        .isSameAs(refusal);
    setDirectoryAvailable(true);
    forwardEvents(recorder);

    assertThat(listEvents())
        .extracting(AuditEvent::getAction)
        .containsExactly("repository.delete.failed", "repository.delete");
  }

  @Test
  void withoutDirectoryAndDiskOnlyABestEffortActionRuns() throws IOException {
    setDirectoryAvailable(false);
    AuditRecorder recorder = openRecorder();
    Files.createFile(queueDirectory);
    AtomicBoolean hasRun = new AtomicBoolean();

    assertThatThrownBy(
            () ->
                recorder.runRecorded(
                    request, EVENT, Durability.REQUIRED, () -> hasRun.getAndSet(true)))
        .hasMessageContaining("was not attempted");
    assertThat(hasRun).isFalse();
    recorder.runRecorded(request, EVENT, Durability.BEST_EFFORT, () -> hasRun.getAndSet(true));
    assertThat(hasRun).isTrue();

    Files.delete(queueDirectory);
    setDirectoryAvailable(true);
    forwardEvents(recorder);
    assertThat(listEvents()).hasSize(1);
  }

  private AuditRecorder openRecorder() throws IOException {
    return AuditRecorder.open(
        new DirectoryClient(client, List.of(server.getAddress())),
        queueDirectory,
        InstantSource.system());
  }

  /** Repeats a call that has timed out on a loaded host, as the gateway's periodic task does. */
  private static void forwardEvents(AuditRecorder recorder) throws IOException {
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    while (true) {
      try {
        recorder.forwardEvents();
        return;
      } catch (RpcException e) {
        if (!TIMEOUT_STATUSES.contains(e.getStatus()) || deadline.isExpired()) {
          throw e;
        }
      }
    }
  }

  private void setDirectoryAvailable(boolean isAvailable) {
    appliesCommands = isAvailable;
    answersCommands = isAvailable;
  }

  private synchronized DirectoryResults executeBatch(DirectoryBatch batch) throws RpcException {
    DirectoryResults.Builder results = DirectoryResults.newBuilder();
    if (appliesCommands) {
      batch.getCommandsList().forEach(command -> results.addResults(state.apply(command)));
    }
    if (!answersCommands) {
      throw new RpcException(RpcException.Status.LOST, "scripted failure");
    }
    return results.build();
  }

  private synchronized List<AuditEvent> listEvents() {
    return state
        .query(DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.EVENTS).build())
        .getEventsList();
  }
}
