package dev.mover.gateway.smarthttp;

import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Sends sideband keepalives on pushes that are waiting, so that proxies keep them connected. */
final class PushKeepalives implements Closeable {
  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();
  private final Duration interval;
  private final PeriodicTask task;

  PushKeepalives(Duration interval) {
    this.interval = interval;
    task =
        PeriodicTask.start(
            "push-keepalives", interval, () -> registrations.forEach(Registration::startIfDue));
  }

  /** Sends keepalives until the result is closed. The caller writes nothing meanwhile. */
  Registration registerPush(PushRequest request, RepositoryWriter.Client client) {
    Registration registration = new Registration(request, client);
    registrations.add(registration);
    return registration;
  }

  @Override
  public void close() {
    task.close();
  }

  final class Registration implements Closeable {
    private final long startNanos = System.nanoTime();
    private final ReentrantLock responseLock = new ReentrantLock();
    private final PushRequest request;
    private final RepositoryWriter.Client client;

    Registration(PushRequest request, RepositoryWriter.Client client) {
      this.request = request;
      this.client = client;
    }

    /** Closes this registration and then runs {@code action}, without blocking the caller. */
    void closeAndRun(Runnable action) {
      registrations.remove(this);
      if (responseLock.isLocked()) {
        Thread.startVirtualThread(
            () -> {
              close();
              action.run();
            });
      } else {
        action.run();
      }
    }

    /** Uses a new thread, because a client that does not read blocks the write. */
    void startIfDue() {
      if (System.nanoTime() - startNanos >= interval.toNanos()) {
        Thread.startVirtualThread(this::sendKeepalive);
      }
    }

    private void sendKeepalive() {
      if (!responseLock.tryLock()) {
        return;
      }
      try {
        if (registrations.contains(this)) {
          PushReport.writeKeepalive(request, client.getKeepaliveOutput());
        }
      } catch (IOException e) {
        // The client has disconnected. The push continues, and its report fails in the same way.
        registrations.remove(this);
      } finally {
        responseLock.unlock();
      }
    }

    @Override
    public void close() {
      responseLock.lock();
      try {
        registrations.remove(this);
      } finally {
        responseLock.unlock();
      }
    }
  }
}
