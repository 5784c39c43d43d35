package dev.mover.faults.simulator;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.AccessResponse.Status;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriteRequest.Operation;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.protocol.routing.ReplayProcedure;
import dev.mover.protocol.routing.ReplayProcedure.Action;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** A gateway with a route cache that may be stale. Each write follows a {@link ReplayProcedure}. */
final class SimulatedGateway {
  private static final int MAX_ATTEMPTS = 12;
  private static final int MAX_REDIRECT_COUNT = 1_000;
  private static final int MAX_REPLAY_DELAY_MILLIS = 100;
  private static final Set<Status> INVALID_STATUSES =
      Set.of(Status.INVALID, Status.STATUS_UNSPECIFIED, Status.UNRECOGNIZED);

  /** What the gateway has cached about one resource. */
  private static final class CacheEntry {
    private final String resourceId;
    private Route route;
    private long knownVersion = ReplayProcedure.NO_VERSION;
    private WriterFence fence = WriterFence.getDefaultInstance();

    CacheEntry(ResourceRecord resource) {
      resourceId = resource.getId();
      route = resource.getRoute();
    }
  }

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final Map<String, CacheEntry> entriesByName = new HashMap<>();

  SimulatedGateway(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
  }

  /** Reserves, creates and commits. A lost message or a crash leaves the create unfinished. */
  void createResource(String name) {
    ResourceSpec.Builder spec =
        loop.drawBoolean(0.5)
            ? ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY)
            : ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME).setVolumeSizeBytes(1 << 30);
    cluster.sendCommand(
        command ->
            command
                .getReserveNameBuilder()
                .setResourceId(loop.generateId())
                .setName(loop.drawBoolean(0.5) ? name : name.toUpperCase(Locale.ROOT))
                .setSpec(spec)
                .setNamespace(loop.drawElement(SimulatedCluster.NAMESPACES)),
        result -> {
          if (result.getResource().getState() == ResourceRecord.State.RESERVED
              && !cluster.getNetwork().drawFault(0.05)) {
            createFirstCopy(result.getResource(), result.getHistoryNumber());
          }
        });
  }

  void writeResource(String name, Operation operation) {
    resolveName(
        name,
        entry -> {
          WriteRequest request =
              WriteRequest.newBuilder()
                  .setRequestId(ByteString.copyFromUtf8(loop.generateId().substring(16)))
                  .setOperation(operation)
                  .setKnownVersion(entry.knownVersion)
                  .setFence(entry.fence)
                  .build();
          cluster.getChecker().recordRequest(request);
          new Write(entry, request).sendAttempt();
        });
  }

  void readResource(String name) {
    resolveName(
        name,
        entry -> {
          SimulatedNamespace namespace = cluster.getNamespace(entry.route.getNamespace());
          CopyId id = Copies.createId(entry.resourceId, entry.route.getEpoch());
          long committedVersion = cluster.getChecker().getCommittedVersion(entry.resourceId);
          cluster
              .getNetwork()
              .<AccessResponse>sendRequest(
                  namespace.getName(),
                  respond -> respond.accept(namespace.serveRead(id)),
                  response ->
                      InvariantViolation.checkInvariant(
                          response.getStatus() != Status.OK
                              || response.getRecord().getVersion() >= committedVersion,
                          "a read missed a write that committed before it began",
                          response),
                  () -> {});
        });
  }

  private void createFirstCopy(ResourceRecord resource, long historyNumber) {
    NamespaceCommand.Builder create =
        NamespaceCommand.newBuilder()
            .setCopy(Copies.createId(resource.getId(), resource.getRoute().getEpoch()));
    create
        .getCreateBuilder()
        .setSpec(resource.getSpec())
        .setName(resource.getName())
        .setHistoryNumber(historyNumber);
    cluster.sendStep(
        new Step.Execute(resource.getRoute().getNamespace(), create.build()),
        reply -> {
          if (reply instanceof Reply.CopyReply(CommandResult result)
              && Copies.isCurrent(result.getRecord())) {
            cluster.sendCommand(
                command -> command.getCommitCreateBuilder().setResourceId(resource.getId()));
          }
        });
  }

  private void resolveName(String name, Consumer<CacheEntry> action) {
    CacheEntry cached = entriesByName.get(name);
    if (cached != null && cluster.getNetwork().drawFault(0.9)) {
      action.accept(cached);
      return;
    }
    cluster.sendQuery(
        Queries.findByName(name),
        page -> {
          for (ResourceRecord resource : page.getResourcesList()) {
            if (resource.getState() == ResourceRecord.State.LIVE) {
              boolean isCached = cached != null && cached.resourceId.equals(resource.getId());
              CacheEntry entry =
                  isCached ? Objects.requireNonNull(cached) : new CacheEntry(resource);
              entriesByName.put(name, entry);
              action.accept(entry);
            }
          }
        });
  }

  private final class Write {
    private final CacheEntry entry;
    private final WriteRequest request;
    private final ReplayProcedure procedure;
    private int attemptCount;
    private int redirectCount;

    Write(CacheEntry entry, WriteRequest request) {
      this.entry = entry;
      this.request = request;
      procedure = new ReplayProcedure(request.getKnownVersion());
    }

    void sendAttempt() {
      if (++attemptCount > MAX_ATTEMPTS) {
        performAction(procedure.createTimeoutFailure());
        return;
      }
      procedure.acceptCachedRoute(entry.route);
      Route route = procedure.getRoute();
      WriteRequest.Builder attempt =
          request.toBuilder().setKnownVersion(procedure.getKnownVersion());
      attempt.getCredentialBuilder().setCopy(Copies.createId(entry.resourceId, route.getEpoch()));
      SimulatedNamespace namespace = cluster.getNamespace(route.getNamespace());
      boolean isDuplicated =
          cluster
              .getNetwork()
              .<AccessResponse>sendRequest(
                  namespace.getName(),
                  respond -> namespace.serveWrite(attempt.build(), respond),
                  this::acceptResponse,
                  () -> {
                    procedure.recordUnknownOutcome();
                    performAction(procedure.acceptUnavailability("timeout"));
                  });
      if (isDuplicated) {
        // TCP delivers an attempt once, so a duplicate is an attempt that the gateway abandoned.
        procedure.recordUnknownOutcome();
      }
    }

    private void acceptResponse(AccessResponse response) {
      CopyRecord record = response.getRecord();
      loop.recordEvent("gateway", "write " + response.getStatus().name(), request);
      InvariantViolation.checkInvariant(
          !INVALID_STATUSES.contains(response.getStatus()),
          "a valid write was answered as invalid",
          response);
      if (response.getStatus() == Status.OK || response.getStatus() == Status.FENCED) {
        entry.fence = record.getAttributes().getFence();
      }
      if (response.getStatus() == Status.MOVED && cluster.getNetwork().isHealed()) {
        // MAX_ATTEMPTS models the hold timeout, which redirects alone do not exhaust.
        attemptCount--;
        InvariantViolation.checkInvariant(
            ++redirectCount <= MAX_REDIRECT_COUNT,
            "a write was redirected more than " + MAX_REDIRECT_COUNT + " times",
            request);
        if (redirectCount == MAX_ATTEMPTS) {
          loop.recordEvent("gateway", "write redirected MAX_ATTEMPTS times", request);
        }
      }
      if (response.getStatus() != Status.OK) {
        performAction(procedure.acceptRefusal(response));
        return;
      }
      cluster.getChecker().checkAcknowledged(entry.resourceId, request);
      entry.knownVersion = Math.max(entry.knownVersion, record.getVersion());
      procedure
          .acceptSuccess()
          .filter(route -> route.getEpoch() > entry.route.getEpoch())
          .ifPresent(route -> entry.route = route);
      if (request.getOperation() == Operation.CLOSE || request.getOperation() == Operation.REOPEN) {
        sendClosedHint(record);
      }
    }

    private void performAction(Action action) {
      switch (action) {
        case Action.Replay _ -> sendAttempt();
        case Action.Hold _ ->
            loop.scheduleAction(loop.drawInteger(MAX_REPLAY_DELAY_MILLIS), this::sendAttempt);
        case Action.Activate(NamespaceCommand command) -> {
          loop.recordEvent("gateway", "write activates", command);
          cluster.sendStep(
              new Step.Execute(procedure.getRoute().getNamespace(), command),
              reply ->
                  performAction(
                      reply instanceof Reply.CopyReply(CommandResult result)
                          ? procedure.acceptActivation(result)
                          : procedure.acceptUnavailability("timeout")));
        }
        case Action.Fail(FailureReason reason, _) -> {
          loop.recordEvent("gateway", "write failed: " + reason, request);
          if (reason != FailureReason.UNKNOWN_OUTCOME) {
            cluster.getChecker().checkRefused(entry.resourceId, request);
          }
        }
      }
    }
  }

  private void sendClosedHint(CopyRecord record) {
    if (!cluster.getNetwork().drawFault(0.3)) {
      cluster.sendCommand(
          command ->
              command
                  .getSetClosedBuilder()
                  .setResourceId(record.getId().getResourceId())
                  .setClosed(record.getAttributes().getClosed())
                  .setVersion(record.getVersion()));
    }
  }
}
