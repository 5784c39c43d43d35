package dev.mover.gateway.smarthttp;

import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.routing.RequestClass;
import dev.mover.gateway.routing.Router;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.Connection;

/**
 * Tells a repository's leader of the slow pushes that have yet to reach it, so that a prune keeps
 * the objects that were advertised to them. Thread-safe. See journal/garbage-collection.md.
 */
final class PushAnnouncer implements Closeable {
  /** Most pushes end sooner, and cause no announcement. */
  private static final Duration MIN_AGE = GitRequests.PUSH_ANNOUNCEMENT_INTERVAL.dividedBy(2);

  /** Git tests its credentials with a flush packet before it sends a large push. */
  private static final int PROBE_BYTES = 4;

  private record Push(ResourceRoute repository, long startNanos, BooleanSupplier isInFlight) {}

  /** One push, until it is closed. */
  @FunctionalInterface
  interface Registration extends Closeable {
    @Override
    void close();
  }

  /** HTTP links a push to its advertisement only by their connection. */
  private final Map<Object, Push> pushesByConnection = new ConcurrentHashMap<>();

  private final Set<String> unansweredRepositoryIds = ConcurrentHashMap.newKeySet();
  private final Router router;
  private final PeriodicTask task;

  PushAnnouncer(Router router) {
    this.router = router;
    task =
        PeriodicTask.start(
            "push-announcements", GitRequests.PUSH_ANNOUNCEMENT_INTERVAL, this::announcePushes);
  }

  /** Precedes the advertisement of a transport that has a session for each push. */
  Registration registerSession(ResourceRoute repository) {
    Object session = new Object();
    pushesByConnection.put(session, new Push(repository, System.nanoTime(), () -> true));
    return () -> pushesByConnection.remove(session);
  }

  /**
   * A client with nothing to push only disconnects. A proxy does not, and may send the push on
   * another connection.
   */
  void registerAdvertisement(Exchange exchange, ResourceRoute repository) {
    if (!exchange.isProxied()) {
      Connection connection = exchange.getConnection();
      pushesByConnection.put(
          connection, new Push(repository, System.nanoTime(), watchLatestRequest(connection)));
    }
  }

  /** Continues the push of the connection's advertisement, if there is one. */
  Registration registerUpload(Exchange exchange, ResourceRoute repository) {
    Connection connection = exchange.getConnection();
    Push advertised = pushesByConnection.get(connection);
    long startNanos =
        advertised != null && advertised.repository.getId().equals(repository.getId())
            ? advertised.startNanos
            : System.nanoTime();
    Push push = new Push(repository, startNanos, watchLatestRequest(connection));
    pushesByConnection.put(connection, push);
    return exchange.getRequestBodyLength() == PROBE_BYTES
        ? () -> {}
        : () -> pushesByConnection.remove(connection, push);
  }

  @Override
  public void close() {
    task.close();
  }

  /** The result is true until the connection closes or has another request. */
  private static BooleanSupplier watchLatestRequest(Connection connection) {
    long requestCount = connection.getMessagesIn();
    return () -> connection.getEndPoint().isOpen() && connection.getMessagesIn() == requestCount;
  }

  private void announcePushes() {
    long nowNanos = System.nanoTime();
    Map<String, Push> oldestByRepositoryId = new HashMap<>();
    pushesByConnection.forEach(
        (connection, push) -> {
          if (!push.isInFlight.getAsBoolean()) {
            pushesByConnection.remove(connection, push);
          } else if (nowNanos - push.startNanos >= MIN_AGE.toNanos()) {
            oldestByRepositoryId.merge(
                push.repository.getId(),
                push,
                (first, second) -> first.startNanos - second.startNanos < 0 ? first : second);
          }
        });
    oldestByRepositoryId.values().forEach(this::announcePush);
  }

  /** The next announcement replaces one that fails. */
  private void announcePush(Push push) {
    String id = push.repository.getId();
    if (unansweredRepositoryIds.add(id)) {
      Duration age = Duration.ofNanos(System.nanoTime() - push.startNanos);
      var _ =
          router
              .readAsync(
                  RequestClass.PUSH_ADVERTISEMENT,
                  push.repository,
                  GitRequests.encodePushAnnouncement(age))
              .whenComplete((_, _) -> unansweredRepositoryIds.remove(id));
    }
  }
}
