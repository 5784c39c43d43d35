package dev.mover.gateway.api.client;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.AuditQueue;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds actions that are not directory commands to the audit log. Thread-safe.
 *
 * <p>An event is durable before its action begins, so a crash at any point leaves no action without
 * one. If the directory does not answer, the event is queued on the gateway and on storage nodes,
 * and the action proceeds. The event's request id lets the directory ignore a repeat. An action
 * that then fails gets a second event, with the suffix {@code .failed}.
 */
public final class AuditRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditRecorder.class);

  /** A field may hold a parameter that storage has yet to validate. */
  private static final int MAX_FIELD_LENGTH = 1024;

  /** What happens if the directory does not answer and an event cannot be queued. */
  public enum Durability {
    /** The action is refused. */
    REQUIRED,
    /** The action proceeds, because it may be needed to restore the directory. */
    BEST_EFFORT
  }

  @FunctionalInterface
  public interface Operation<T> {
    T runOperation() throws IOException;
  }

  /** Stores a queued event on other nodes. */
  @FunctionalInterface
  public interface Replicator {
    /**
     * Throws if no node has stored {@code command}.
     *
     * @param namespace the namespace that the action needs, or empty
     */
    void replicateEvent(DirectoryCommand command, String namespace) throws IOException;
  }

  private final DirectoryClient directory;
  private final AuditQueue queue;
  private final InstantSource clock;
  private final Replicator replicator;

  private AuditRecorder(
      DirectoryClient directory, AuditQueue queue, InstantSource clock, Replicator replicator) {
    this.directory = directory.withTimeout(AuditQueue.CALL_TIMEOUT);
    this.queue = queue;
    this.clock = clock;
    this.replicator = replicator;
  }

  /** Loads the events that an earlier process has left in {@code queueDirectory}. */
  public static AuditRecorder open(
      DirectoryClient directory, Path queueDirectory, InstantSource clock) throws IOException {
    return new AuditRecorder(
        directory, AuditQueue.open(queueDirectory, clock), clock, (_, _) -> {});
  }

  /** Returns a recorder with the same queue, which also passes queued events to other nodes. */
  public AuditRecorder withReplicator(Replicator newReplicator) {
    return new AuditRecorder(directory, queue, clock, newReplicator);
  }

  public static AuditEvent createEvent(String action, String subject, String detail) {
    return AuditEvent.newBuilder()
        .setAction(action)
        .setSubject(Ascii.truncate(subject, MAX_FIELD_LENGTH, "..."))
        .setDetail(Ascii.truncate(detail, MAX_FIELD_LENGTH, "..."))
        .build();
  }

  /** Records {@code event} for the token of {@code request}, and then runs {@code operation}. */
  @CanIgnoreReturnValue
  public <T> T runRecorded(
      ApiRequest request, AuditEvent event, Durability durability, Operation<T> operation)
      throws IOException {
    return runRecorded(request, event, /* namespace= */ "", durability, operation);
  }

  /** For an {@code operation} that needs {@code namespace}, whose members then queue the event. */
  @CanIgnoreReturnValue
  public <T> T runRecorded(
      ApiRequest request,
      AuditEvent event,
      String namespace,
      Durability durability,
      Operation<T> operation)
      throws IOException {
    DirectoryCommand command = createCommand(request, event);
    boolean isQueued = !trySend(command);
    if (isQueued) {
      command = enqueueEvent(command, durability);
    }
    try {
      if (isQueued) {
        replicateEvent(command, namespace, durability);
      }
      return operation.runOperation();
    } catch (IOException | RuntimeException e) {
      String reason = HttpError.from(e).getMessage();
      DirectoryCommand failure =
          createCommand(
              request, createEvent(event.getAction() + ".failed", event.getSubject(), reason));
      if (isQueued || !trySend(failure)) {
        replicateEvent(
            enqueueEvent(failure, Durability.BEST_EFFORT), namespace, Durability.BEST_EFFORT);
      }
      throw e;
    }
  }

  /** Sends the queued events. Throws at the first one that the directory does not take. */
  public void forwardEvents() throws IOException {
    queue.forwardEvents(directory);
  }

  private static DirectoryCommand createCommand(ApiRequest request, AuditEvent event) {
    return request
        .createCommand()
        .setRequestId(RandomIds.generateId())
        .setRecordEvent(event)
        .build();
  }

  private boolean trySend(DirectoryCommand command) {
    try {
      directory.execute(command);
      return true;
    } catch (RpcException e) {
      LOGGER.debug("The directory has not taken the event {}", command.getRequestId(), e);
      return false;
    }
  }

  /** Returns the queued command. */
  private DirectoryCommand enqueueEvent(DirectoryCommand command, Durability durability)
      throws HttpError {
    DirectoryCommand dated = AuditQueue.addActionTime(command, clock.instant());
    try {
      queue.storeEvent(dated);
    } catch (IOException e) {
      handleStoreFailure(command, durability, "the gateway", e);
      queue.addVolatileEvent(dated);
    }
    return dated;
  }

  private void replicateEvent(DirectoryCommand command, String namespace, Durability durability)
      throws HttpError {
    try {
      replicator.replicateEvent(command, namespace);
    } catch (IOException e) {
      handleStoreFailure(command, durability, "the storage nodes", e);
    }
  }

  private static void handleStoreFailure(
      DirectoryCommand command, Durability durability, String nodeDescription, IOException cause)
      throws HttpError {
    AuditEvent event = command.getRecordEvent();
    if (durability == Durability.REQUIRED) {
      throw HttpError.unavailable(
          "%s was not attempted: the directory does not answer, and %s cannot store the audit event: %s"
              .formatted(event.getAction(), nodeDescription, cause.getMessage()));
    }
    LOGGER.warn(
        "The audit event {} of {} by token {} is not durable on {}: {}",
        event.getAction(),
        event.getSubject(),
        command.getActor(),
        nodeDescription,
        cause.toString());
  }
}
