package dev.mover.directory;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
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
 * The audit events that a node has yet to send to the directory, one file each. Several nodes may
 * queue one event, because the directory ignores a repeated request id. Thread-safe.
 */
public final class AuditQueue {
  /** The queue's subdirectory of a node's data directory. */
  public static final String DIRECTORY_NAME = "audit";

  /** Returns once the event is durable on the node. Version 0.3.0 adds it. */
  public static final RpcMethod<DirectoryCommand, Empty> QUEUE_EVENT =
      new RpcMethod<>("audit.queueEvent", DirectoryCommand.parser(), Empty.parser());

  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(AuditQueue.class);
  private static final Duration FORWARDING_INTERVAL = Duration.ofSeconds(5);
  private static final String FILE_SUFFIX = ".event";
  private static final int MAX_EVENT_COUNT = 10_000;

  private final Path queueDirectory;
  private final InstantSource clock;

  /** By file, in the order of the actions. */
  private final ConcurrentSkipListMap<Path, DirectoryCommand> commands =
      new ConcurrentSkipListMap<>();

  private AuditQueue(Path queueDirectory, InstantSource clock) {
    this.queueDirectory = queueDirectory;
    this.clock = clock;
  }

  /** Loads the events that an earlier process has left in {@code queueDirectory}. */
  public static AuditQueue open(Path queueDirectory, InstantSource clock) throws IOException {
    AuditQueue queue = new AuditQueue(queueDirectory, clock);
    if (DurableFiles.exists(queueDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(queueDirectory, "*" + FILE_SUFFIX)) {
        files.forEach(queue::loadEvent);
      }
    }
    return queue;
  }

  /** The directory dates an event by its arrival, so the detail gets the time of the action. */
  public static DirectoryCommand addActionTime(DirectoryCommand command, Instant actionTime) {
    DirectoryCommand.Builder dated = command.toBuilder();
    AuditEvent.Builder event = dated.getRecordEventBuilder();
    event.setDetail((event.getDetail() + " (occurred at " + actionTime + ")").strip());
    return dated.build();
  }

  /** Serves {@link #QUEUE_EVENT}, and forwards the events until the result is closed. */
  public Closeable startService(RpcServer server, DirectoryClient directory) {
    PeriodicTask forwarding =
        PeriodicTask.start("audit-forwarding", FORWARDING_INTERVAL, () -> forwardEvents(directory));
    server.register(
        QUEUE_EVENT,
        command -> {
          if (!command.hasRecordEvent()) {
            throw new RpcException(RpcException.Status.INVALID, "the command holds no event");
          }
          storeEvent(command);
          forwarding.trigger();
          return Empty.getDefaultInstance();
        });
    return forwarding;
  }

  /** Queues {@code command} durably, or throws and does not queue it. */
  public void storeEvent(DirectoryCommand command) throws IOException {
    if (commands.size() >= MAX_EVENT_COUNT) {
      throw new IOException(MAX_EVENT_COUNT + " events are queued");
    }
    Path file = resolveFile(command);
    try {
      DurableFiles.createDirectoriesWithoutHalt(queueDirectory);
      DurableFiles.replaceWithoutHalt(file, command.toByteArray());
    } catch (IOException e) {
      // The file exists if only the fsync of its directory has failed.
      var _ = file.toFile().delete();
      throw e;
    }
    commands.put(file, command);
  }

  /** Queues {@code command} without a file, unless the queue is full. */
  public void addVolatileEvent(DirectoryCommand command) {
    if (commands.size() < MAX_EVENT_COUNT) {
      commands.put(resolveFile(command), command);
    }
  }

  /** Sends the queued events. Throws at the first one that the directory does not take. */
  public void forwardEvents(DirectoryClient directory) throws IOException {
    for (Map.Entry<Path, DirectoryCommand> entry : commands.entrySet()) {
      directory.withTimeout(CALL_TIMEOUT).execute(entry.getValue());
      commands.remove(entry.getKey());
      Files.deleteIfExists(entry.getKey());
    }
  }

  private Path resolveFile(DirectoryCommand command) {
    Instant now = clock.instant();
    return queueDirectory.resolve(
        "%016x%08x-%s%s"
            .formatted(now.getEpochSecond(), now.getNano(), command.getRequestId(), FILE_SUFFIX));
  }

  /** An unreadable file is kept, and does not stop the node. */
  private void loadEvent(Path file) {
    try {
      DirectoryCommand command = DirectoryCommand.parseFrom(Files.readAllBytes(file));
      if (!command.hasRecordEvent()) {
        throw new InvalidProtocolBufferException("the file holds no event");
      }
      commands.put(file, command);
    } catch (IOException e) {
      LOG.error("Cannot read the queued audit event {}: {}", file, e.toString());
    }
  }
}
