package dev.mover.gateway.routing;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.mover.gateway.routing.AttemptSender.Answer;
import dev.mover.gateway.routing.AttemptSender.Attempt;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.ReplayProcedure;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.access.WriteCredentials;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sends reads and writes to the current copy of a resource. {@link RoutedRequest} holds the replay
 * rules.
 */
public final class Router implements ResourceAccess {
  private static final String ANY_NAME = "";

  private static final String AFTER_CREDENTIAL_FAILPOINT = "gateway.after-credential";
  private static final String BEFORE_SEND_FAILPOINT = "gateway.before-send";
  private static final String AFTER_WRITE_FAILPOINT = "gateway.after-write";

  /** Storage may compute a large pack without output. Keepalives detect a failed node earlier. */
  static final Duration READ_INACTIVITY_TIMEOUT = Duration.ofMinutes(30);

  /** Keeps the first 2^27 attachment numbers of a volume exact as JSON numbers, below 2^53. */
  private static final int FENCE_SKIP_COUNT_BOUND = 1 << 26;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final RoutedRequest.Context context;
  private final WriteCredentials credentials;
  private final Duration holdTimeout;
  private final WriteObserver writeObserver;
  private final Deadline deadline;
  private final KnownVersions knownVersions;
  private final MemberLoads memberLoads;
  private final DestinationConnector destinations;
  private final long requestIdPrefix;
  private final AtomicLong requestIdSuffix;

  public Router(
      RouteTable routes,
      NamespaceLocator namespaces,
      WriteCredentials credentials,
      Duration holdTimeout,
      WriteObserver writeObserver) {
    context = new RoutedRequest.Context(routes, namespaces, new ConcurrentHashMap<>());
    this.credentials = credentials;
    this.holdTimeout = holdTimeout;
    this.writeObserver = writeObserver;
    deadline = Deadline.NONE;
    knownVersions = new KnownVersions();
    memberLoads = new MemberLoads();
    destinations = new DestinationConnector(namespaces);
    requestIdPrefix = RANDOM.nextLong();
    requestIdSuffix = new AtomicLong(RANDOM.nextLong());
  }

  private Router(Router original, Deadline deadline) {
    context = original.context;
    credentials = original.credentials;
    holdTimeout = original.holdTimeout;
    writeObserver = original.writeObserver;
    knownVersions = original.knownVersions;
    memberLoads = original.memberLoads;
    destinations = original.destinations;
    requestIdPrefix = original.requestIdPrefix;
    requestIdSuffix = original.requestIdSuffix;
    this.deadline = deadline;
  }

  /** Returns the end of the hold of a client request that begins now. */
  public Deadline createHoldDeadline() {
    return Deadline.after(holdTimeout);
  }

  /** Returns a router for the calls of one client request, which share {@code deadline}. */
  public Router withDeadline(Deadline deadline) {
    return new Router(this, deadline);
  }

  private HoldTimer createTimer(Duration transferAllowance) {
    return new HoldTimer(deadline.computeCallTimeout(holdTimeout), transferAllowance);
  }

  @Override
  public String findCachedNamespace(String resourceId) {
    return context.routes().findCachedRoute(resourceId).map(Route::getNamespace).orElse("");
  }

  @Override
  public Duration getHoldTimeout() {
    return holdTimeout;
  }

  @Override
  public ByteString write(
      String resourceId,
      WriterFence fence,
      RequestBody body,
      Deadline deadline,
      Duration overlapWait)
      throws IOException {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setExpectedName(ANY_NAME)
            .setFence(fence)
            .setOverlapWaitMillis(Ints.saturatedCast(overlapWait.toMillis()));
    return withDeadline(deadline).commitWrite(resourceId, request, body).getOutcome();
  }

  @Override
  public WriterFence openSession(String resourceId, WriterFence expected, Deadline deadline)
      throws IOException {
    WriteRequest.Builder request =
        createFenceRequest(WriteRequest.Operation.OPEN_SESSION)
            .setFence(expected)
            .setChecksSession(true);
    AccessResponse response = withDeadline(deadline).commitWrite(resourceId, request, output -> {});
    return Attributes.parseFrom(response.getOutcome()).getFence();
  }

  @Override
  public InputStream read(String resourceId, long attachment, RequestBody body, Deadline deadline)
      throws IOException {
    return withDeadline(deadline).read(resourceId, attachment, body);
  }

  @Override
  public Optional<ByteString> readAsWriter(
      String resourceId, WriterFence fence, ByteString body, Deadline deadline) throws IOException {
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setExpectedName(ANY_NAME)
            .setAttachment(fence.getAttachment())
            .setGatewayInstanceId(requestIdPrefix);
    HoldTimer timer = withDeadline(deadline).createTimer(Duration.ZERO);
    RoutedRequest routed = createRead(RequestClass.UNLIMITED, resourceId, timer);
    try (Answer answer =
        routed.sendUntilAnswered(createMultiplexedReadSender(request, body, timer))) {
      recordAnswer(routed.getCopyId(), answer.response());
      return Optional.ofNullable(answer.body())
          .filter(_ -> answer.response().getRecord().getAttributes().getFence().equals(fence));
    }
  }

  @Override
  public CopyRecord readRecord(
      String resourceId, long attachment, RequestBody smallRead, Deadline deadline)
      throws IOException {
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setExpectedName(ANY_NAME)
            .setAttachment(attachment)
            .setOmitsContent(true);
    return withDeadline(deadline)
        .readRecord(RequestClass.UNLIMITED, resourceId, request, smallRead);
  }

  public ByteString write(String resourceId, WriterFence fence, RequestBody body)
      throws IOException {
    return write(resourceId, fence, body, deadline, Duration.ZERO);
  }

  /**
   * Writes to a repository. Up to {@code transferAllowance} of the time spent sending and
   * validating {@code body} does not count toward the hold timeout.
   */
  public ByteString writeWithAllowance(
      String resourceId, RequestBody body, Duration transferAllowance) throws IOException {
    return writeWithAllowance(
        ResourceRoute.newBuilder().setId(resourceId).build(), body, transferAllowance);
  }

  /** Also fails if {@code resource} has been renamed. */
  public ByteString writeWithAllowance(
      ResourceRoute resource, RequestBody body, Duration transferAllowance) throws IOException {
    Write write =
        new Write(
            RequestClass.STREAMED_PUSH,
            resource.getId(),
            createWriteRequest(resource),
            transferAllowance);
    return write.commit(write.createStreamSender(body)).getOutcome();
  }

  /** Commits a write other than CONTENT and returns the attributes that it produced. */
  public Attributes updateAttributes(
      String resourceId, WriteRequest.Operation operation, WriterFence fence) throws IOException {
    WriteRequest.Builder request =
        WriteRequest.newBuilder().setOperation(operation).setExpectedName(ANY_NAME).setFence(fence);
    return Attributes.parseFrom(commitWrite(resourceId, request, output -> {}).getOutcome());
  }

  /** Like {@link #writeWithAllowance}, but fails as FENCED unless {@code condition} holds. */
  public ByteString writeImport(
      ResourceRoute resource,
      ImportCondition condition,
      RequestBody body,
      Duration transferAllowance)
      throws IOException {
    WriteRequest.Builder request = createWriteRequest(resource).setImportCondition(condition);
    Write write =
        new Write(RequestClass.STREAMED_PUSH, resource.getId(), request, transferAllowance);
    return write.commit(write.createStreamSender(body)).getOutcome();
  }

  /** Returns the current attributes, which storage sends with the response to any small read. */
  public Attributes readAttributes(ResourceRoute resource, RequestBody smallRead)
      throws IOException {
    ReadRequest.Builder request = ReadRequest.newBuilder().setExpectedName(resource.getName());
    return readRecord(RequestClass.READ, resource.getId(), request, smallRead).getAttributes();
  }

  private CopyRecord readRecord(
      RequestClass requestClass,
      String resourceId,
      ReadRequest.Builder request,
      RequestBody smallRead)
      throws IOException {
    ByteString.Output body = ByteString.newOutput();
    smallRead.writeTo(body);
    HoldTimer timer = createTimer(Duration.ZERO);
    RoutedRequest routed = createRead(requestClass, resourceId, timer);
    try (Answer answer =
        routed.sendUntilAnswered(
            createMultiplexedReadSender(request, body.toByteString(), timer))) {
      recordAnswer(routed.getCopyId(), answer.response());
      return answer.response().getRecord();
    }
  }

  /** Attaches a volume, which fences its previous attachment. */
  public Attributes attachVolume(ResourceRoute volume) throws IOException {
    WriteRequest.Builder request =
        createFenceRequest(WriteRequest.Operation.ATTACH).setExpectedName(volume.getName());
    return Attributes.parseFrom(commitWrite(volume.getId(), request, output -> {}).getOutcome());
  }

  /** Attaches a volume for an import, which fences a client only if {@code isForced}. */
  public Attributes attachForImport(ResourceRoute volume, boolean isForced) throws IOException {
    WriteRequest.Builder request =
        createFenceRequest(WriteRequest.Operation.ATTACH)
            .setExpectedName(volume.getName())
            .setIsImport(true)
            .setIsForced(isForced);
    return Attributes.parseFrom(commitWrite(volume.getId(), request, output -> {}).getOutcome());
  }

  /** Grows a volume, and returns its copy's record after the write. */
  public CopyRecord resizeVolume(ResourceRoute volume, long sizeBytes) throws IOException {
    WriteRequest.Builder request =
        createWriteRequest(volume)
            .setOperation(WriteRequest.Operation.RESIZE)
            .setVolumeSizeBytes(sizeBytes);
    return commitWrite(volume.getId(), request, output -> {}).getRecord();
  }

  /** Closes or reopens a resource, and returns its copy's record after the write. */
  public CopyRecord setClosed(ResourceRoute resource, boolean closed) throws IOException {
    WriteRequest.Builder request =
        createWriteRequest(resource)
            .setOperation(closed ? WriteRequest.Operation.CLOSE : WriteRequest.Operation.REOPEN);
    return commitWrite(resource.getId(), request, output -> {}).getRecord();
  }

  /**
   * Records the pending name of {@code resource} in its current copy, and returns that copy's
   * record.
   */
  public CopyRecord writePendingName(ResourceRecord resource) throws IOException {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setOperation(WriteRequest.Operation.RENAME)
            .setExpectedName(ANY_NAME)
            .setNewName(resource.getPendingName())
            .setNameVersion(resource.getNameVersion());
    return commitWrite(resource.getId(), request, output -> {}).getRecord();
  }

  private static WriteRequest.Builder createWriteRequest(ResourceRoute resource) {
    return WriteRequest.newBuilder().setExpectedName(resource.getName());
  }

  public InputStream read(String resourceId, long attachment, RequestBody body) throws IOException {
    return openStream(
        RequestClass.UNLIMITED,
        resourceId,
        createReadSender(
            ReadRequest.newBuilder()
                .setExpectedName(ANY_NAME)
                .setAttachment(attachment)
                .setGatewayInstanceId(requestIdPrefix),
            body));
  }

  /** Like {@link #read}, with a bound on the concurrent calls. */
  public InputStream readRepository(ResourceRoute resource, RequestBody body) throws IOException {
    ReadRequest.Builder request = ReadRequest.newBuilder().setExpectedName(resource.getName());
    return openStream(
        RequestClass.STREAMED_READ, resource.getId(), createReadSender(request, body));
  }

  /** Has the leader admit a read. Only storage before version 0.3.0 serves {@code smallRead}. */
  public AdmittedRead admitRead(ResourceRoute resource, RequestBody smallRead) throws IOException {
    ByteString.Output body = ByteString.newOutput();
    smallRead.writeTo(body);
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setExpectedName(resource.getName())
            .setOmitsContent(true)
            .setNeedsGrant(true);
    HoldTimer timer = createTimer(Duration.ZERO);
    AttemptSender sender = createMultiplexedReadSender(request, body.toByteString(), timer);
    RoutedRequest routed = createRead(RequestClass.READ, resource.getId(), timer);
    AtomicReference<Attempt> lastAttempt = new AtomicReference<>();
    try (Answer answer =
        routed.sendUntilAnswered(
            attempt -> {
              lastAttempt.set(attempt);
              return sender.sendAttempt(attempt);
            })) {
      recordAnswer(routed.getCopyId(), answer.response());
      return new AdmittedRead(
          resource,
          routed,
          Objects.requireNonNull(lastAttempt.get()),
          answer.response(),
          memberLoads);
    }
  }

  private static AttemptSender createReadSender(ReadRequest.Builder request, RequestBody body) {
    return attempt ->
        attempt.sendStreaming(
            StorageMethods.READ,
            request.setCopy(attempt.copy()).build(),
            body,
            READ_INACTIVITY_TIMEOUT);
  }

  private InputStream openStream(RequestClass requestClass, String resourceId, AttemptSender sender)
      throws IOException {
    RoutedRequest routed = createRead(requestClass, resourceId, createTimer(Duration.ZERO));
    Answer answer = routed.sendUntilAnswered(sender);
    recordAnswer(routed.getCopyId(), answer.response());
    return new ResponseStream(Objects.requireNonNull(answer.call()), routed);
  }

  /**
   * Reads with a multiplexed call. Neither this method nor an action that depends on its result may
   * block. The result is empty if the response is too large or too slow, and needs {@link #read}.
   */
  public CompletableFuture<Optional<ByteString>> readAsync(
      RequestClass requestClass, ResourceRoute resource, ByteString body) {
    HoldTimer timer = createTimer(Duration.ZERO);
    AttemptSender sender =
        createMultiplexedReadSender(
            ReadRequest.newBuilder().setExpectedName(resource.getName()), body, timer);
    RoutedRequest routed = createRead(requestClass, resource.getId(), timer);
    return routed
        .sendAsync(resource.getRoute(), sender)
        .handle(
            (answer, failure) -> {
              if (failure == null) {
                recordAnswer(routed.getCopyId(), answer.response());
                return Optional.ofNullable(answer.body());
              }
              // A live node computed for the whole hold timeout, which does not limit a stream.
              if (failure instanceof AccessException refusal
                  && refusal.isTimeout()
                  && routed.getAttemptCount() == 1) {
                return Optional.empty();
              }
              throw new CompletionException(failure);
            });
  }

  /**
   * Writes to a repository with a multiplexed call, and yields the committed outcome. Neither this
   * method nor an action that depends on its result may block.
   */
  public CompletableFuture<ByteString> writeAsync(ResourceRoute resource, ByteString body) {
    Write write =
        new Write(RequestClass.PUSH, resource.getId(), createWriteRequest(resource), Duration.ZERO);
    return write
        .routed
        .sendAsync(resource.getRoute(), attempt -> write.sendMultiplexed(attempt, body))
        .thenCompose(
            answer ->
                Failpoints.reachAsync(
                    AFTER_WRITE_FAILPOINT,
                    resource.getId(),
                    () ->
                        CompletableFuture.completedFuture(write.acceptAnswer(answer).getOutcome())))
        .whenComplete(
            (_, failure) -> write.recordOutcome(failure == null ? null : failure.getCause()));
  }

  private static AttemptSender createMultiplexedReadSender(
      ReadRequest.Builder request, ByteString body, HoldTimer timer) {
    return attempt ->
        attempt.sendMultiplexed(
            StorageMethods.READ,
            request.setCopy(attempt.copy()).build(),
            body,
            timer.getAttemptTimeout());
  }

  private RoutedRequest createRead(RequestClass requestClass, String resourceId, HoldTimer timer) {
    return new RoutedRequest(context, requestClass, resourceId, /* isWrite= */ false, 0, timer);
  }

  private static WriteRequest.Builder createFenceRequest(WriteRequest.Operation operation) {
    return WriteRequest.newBuilder()
        .setOperation(operation)
        .setExpectedName(ANY_NAME)
        .setFenceSkipCount(RANDOM.nextInt(FENCE_SKIP_COUNT_BOUND));
  }

  private AccessResponse commitWrite(
      String resourceId, WriteRequest.Builder request, RequestBody body) throws IOException {
    Write write = new Write(RequestClass.UNLIMITED, resourceId, request, Duration.ZERO);
    return write.commit(write.createStreamSender(body));
  }

  /** One write, whose attempts share a request id. */
  private final class Write {
    final HoldTimer timer;
    final RoutedRequest routed;
    private final long startNanos = System.nanoTime();
    private final String resourceId;
    private final WriteRequest.Builder request;

    Write(
        RequestClass requestClass,
        String resourceId,
        WriteRequest.Builder request,
        Duration transferAllowance) {
      this.resourceId = resourceId;
      this.request = request.setRequestId(generateRequestId());
      timer = createTimer(transferAllowance);
      long knownVersion =
          knownVersions.getVersion(
              resourceId,
              context.routes().findCachedRoute(resourceId).map(Route::getEpoch).orElse(0L),
              startNanos);
      routed =
          new RoutedRequest(
              context, requestClass, resourceId, /* isWrite= */ true, knownVersion, timer);
    }

    AttemptSender createStreamSender(RequestBody body) {
      RequestBody observedBody =
          output -> {
            Failpoints.reachUnchecked(BEFORE_SEND_FAILPOINT, resourceId);
            body.writeTo(output);
          };
      return attempt -> {
        WriteRequest.Builder signed = updateRequest(attempt);
        if (attempt.knownVersion() == ReplayProcedure.NO_VERSION) {
          return attempt.streamWrite(signed, _ -> {}, timer, routed);
        }
        Failpoints.reachUnchecked(AFTER_CREDENTIAL_FAILPOINT, resourceId);
        return attempt.streamWrite(signed, observedBody, timer, routed);
      };
    }

    CompletableFuture<Answer> sendMultiplexed(Attempt attempt, ByteString body) throws IOException {
      if (routed.needsStream()) {
        // Only a replay gets here, and it has a thread.
        return createStreamSender(body::writeTo).sendAttempt(attempt);
      }
      Duration timeout = timer.getAttemptTimeout();
      WriteRequest signed = updateRequest(attempt).setTimeoutMillis(timeout.toMillis()).build();
      if (attempt.knownVersion() == ReplayProcedure.NO_VERSION) {
        return attempt.sendMultiplexed(StorageMethods.WRITE, signed, ByteString.EMPTY, timeout);
      }
      return Failpoints.reachAsync(
          AFTER_CREDENTIAL_FAILPOINT,
          resourceId,
          () ->
              Failpoints.reachAsync(
                  BEFORE_SEND_FAILPOINT,
                  resourceId,
                  () -> attempt.sendMultiplexed(StorageMethods.WRITE, signed, body, timeout)));
    }

    AccessResponse commit(AttemptSender sender) throws IOException {
      try (Answer answer = routed.sendUntilAnswered(sender)) {
        Failpoints.reachUnchecked(AFTER_WRITE_FAILPOINT, resourceId);
        AccessResponse response = acceptAnswer(answer);
        recordOutcome(null);
        return response;
      } catch (IOException | RuntimeException e) {
        recordOutcome(e);
        throw e;
      }
    }

    WriteRequest.Builder updateRequest(Attempt attempt) {
      request
          .setCredential(credentials.issue(attempt.copy(), attempt.storageTimeMillis()))
          .setKnownVersion(attempt.knownVersion())
          .setProbesSpace(routed.probesSpace());
      return request;
    }

    AccessResponse acceptAnswer(Answer answer) {
      recordAnswer(routed.getCopyId(), answer.response());
      return answer.response();
    }

    void recordOutcome(@Nullable Throwable failure) {
      WriteObserver.Outcome outcome = WriteObserver.Outcome.FAILED;
      if (failure == null) {
        outcome =
            routed.hasMetCutover()
                ? WriteObserver.Outcome.COMMITTED_ACROSS_CUTOVER
                : WriteObserver.Outcome.COMMITTED;
      } else if (failure instanceof AccessException refusal && !refusal.isTimeout()) {
        outcome = WriteObserver.Outcome.REFUSED;
      }
      writeObserver.recordWrite(outcome, System.nanoTime() - startNanos);
    }
  }

  private void recordAnswer(CopyId copy, AccessResponse response) {
    destinations.acceptRecord(response.getRecord());
    knownVersions.recordVersion(
        copy.getResourceId(),
        copy.getEpoch(),
        response.getRecord().getVersion(),
        System.nanoTime());
  }

  /** Counts up from a random 128-bit value. */
  private ByteString generateRequestId() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(requestIdPrefix)
            .putLong(requestIdSuffix.incrementAndGet())
            .array());
  }
}
