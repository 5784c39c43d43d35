package dev.mover.gateway.api.client;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds actions that are not directory commands to the audit log. Thread-safe.
 *
 * <p>An event is durable before its action begins, so a crash at any point leaves no action without
 * one. If the directory does not answer, the event is queued in a file, and the action proceeds.
 * The event's request id lets the directory ignore a repeat. An action that then fails gets a
 * second event, with the suffix {@code .failed}.
 */
public final class AuditRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditRecorder.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final String FILE_SUFFIX = ".event";
  private static final int MAX_QUEUED_EVENT_COUNT = 10_000;

  /** A field may hold a parameter that storage has yet to validate. */
  private static final int MAX_FIELD_LENGTH = 1024;

  /** What happens if neither the directory nor the gateway's disk can store an event. */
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

  private final DirectoryClient directory;
  private final Path queueDirectory;
  private final InstantSource clock;

  /** By file, in the order of the actions. */
  private final ConcurrentSkipListMap<Path, DirectoryCommand> queue = new ConcurrentSkipListMap<>();

  private AuditRecorder(DirectoryClient directory, Path queueDirectory, InstantSource clock) {
    this.directory = directory.withTimeout(CALL_TIMEOUT);
    this.queueDirectory = queueDirectory;
    this.clock = clock;
  }

  /** Loads the events that an earlier process has left in {@code queueDirectory}. */
  public static AuditRecorder open(
      DirectoryClient directory, Path queueDirectory, InstantSource clock) throws IOException {
    AuditRecorder recorder = new AuditRecorder(directory, queueDirectory, clock);
    if (DurableFiles.exists(queueDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(queueDirectory, "*" + FILE_SUFFIX)) {
        files.forEach(recorder::loadEvent);
      }
    }
    return recorder;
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
    DirectoryCommand command = createCommand(request, event);
    boolean isQueued = !trySend(command);
    if (isQueued) {
      enqueueEvent(command, durability);
    }
    try {
      return operation.runOperation();
    } catch (IOException | RuntimeException e) {
      String reason = HttpError.from(e).getMessage();
      DirectoryCommand failure =
          createCommand(
              request, createEvent(event.getAction() + ".failed", event.getSubject(), reason));
      if (isQueued || !trySend(failure)) {
        enqueueEvent(failure, Durability.BEST_EFFORT);
      }
      throw e;
    }
  }

  /** Sends the queued events. Throws at the first one that the directory does not take. */
  public void forwardEvents() throws IOException {
    for (Map.Entry<Path, DirectoryCommand> entry : queue.entrySet()) {
      directory.execute(entry.getValue());
      queue.remove(entry.getKey());
      Files.deleteIfExists(entry.getKey());
    }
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

  /** The directory dates an event by its arrival, so the detail gets the time of the action. */
  private void enqueueEvent(DirectoryCommand command, Durability durability) throws HttpError {
    Instant now = clock.instant();
    DirectoryCommand.Builder dated = command.toBuilder();
    AuditEvent.Builder event = dated.getRecordEventBuilder();
    event.setDetail((event.getDetail() + " (occurred at " + now + ")").strip());
    Path file =
        queueDirectory.resolve(
            "%016x%08x-%s%s"
                .formatted(
                    now.getEpochSecond(), now.getNano(), command.getRequestId(), FILE_SUFFIX));
    boolean hasCapacity = queue.size() < MAX_QUEUED_EVENT_COUNT;
    try {
      if (!hasCapacity) {
        throw new IOException(MAX_QUEUED_EVENT_COUNT + " events are queued");
      }
      DurableFiles.createDirectoriesWithoutHalt(queueDirectory);
      DurableFiles.replaceWithoutHalt(file, dated.build().toByteArray());
    } catch (IOException e) {
      if (durability == Durability.REQUIRED) {
        // The file exists if only the fsync of its directory has failed.
        var _ = file.toFile().delete();
        throw HttpError.unavailable(
            "%s was not attempted: the directory does not answer, and the gateway cannot store the audit event: %s"
                .formatted(event.getAction(), e.getMessage()));
      }
      LOGGER.warn(
          "The audit event {} of {} by token {} is not durable: {}",
          event.getAction(),
          event.getSubject(),
          command.getActor(),
          e.toString());
    }
    if (hasCapacity) {
      queue.put(file, dated.build());
    }
  }

  /** An unreadable file is kept, and does not stop the gateway. */
  private void loadEvent(Path file) {
    try {
      DirectoryCommand command = DirectoryCommand.parseFrom(Files.readAllBytes(file));
      if (!command.hasRecordEvent()) {
        throw new InvalidProtocolBufferException("the file holds no event");
      }
      queue.put(file, command);
    } catch (IOException e) {
      LOGGER.error("Cannot read the queued audit event {}: {}", file, e.toString());
    }
  }
}
