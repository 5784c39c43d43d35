package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyState;
import java.io.IOException;
import java.time.Duration;

/** The first move of a resource, whose coordinator advances only when the test lets it. */
final class ScriptedMove {
  /** The source resumes one second before the default move.maxPause of 20 s. */
  private static final Duration PAUSE_EXPIRY = Duration.ofSeconds(19);

  private final ScheduleCluster cluster;
  private final TestResource resource;
  private final String moveId;
  private final Stopwatch sincePauseRequest = Stopwatch.createUnstarted();
  private Breakpoint breakpoint;

  /** Starts the move, and returns with its coordinator between the last transfer round and Seal. */
  ScriptedMove(ScheduleCluster cluster, TestResource resource) throws IOException {
    this.cluster = cluster;
    this.resource = resource;
    breakpoint = cluster.blockCoordinators("before.Seal", resource);
    moveId = cluster.startMove(resource, ScheduleTestBase.DESTINATION);
    breakpoint.awaitReached();
  }

  /**
   * Returns with the source PAUSED and the coordinator blocked. A write must have followed the
   * transfer round, or the source is sealed without a pause.
   */
  void pauseSource() throws IOException {
    forcePause();
    sincePauseRequest.start();
    advanceTo("after.Pause");
    cluster.assertCopyState(resource, ScheduleTestBase.SOURCE, 1, CopyState.PAUSED);
  }

  /** Keeps Seal from storing a remainder, so that a write after the transfer round rejects it. */
  void forcePause() throws IOException {
    cluster.failNamespace(ScheduleTestBase.SOURCE, "storage.prepareDestination", resource);
  }

  /** Lets the coordinator run until it blocks at {@code step}. */
  void advanceTo(String step) throws IOException {
    advanceTo(cluster.blockCoordinators(step, resource));
  }

  void advanceTo(Breakpoint nextBreakpoint) throws IOException {
    breakpoint.releaseThreads();
    breakpoint = nextBreakpoint;
    breakpoint.awaitReached();
  }

  /** Waits for the source to resume, and asserts that the pause lasted its full length. */
  void awaitPauseExpiry() throws IOException {
    ScheduleCluster.waitUntil(
        "the pause of " + resource.getId() + " expires",
        () -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
          return cluster.readCopy(resource, ScheduleTestBase.SOURCE, 1).getState()
              == CopyState.ACTIVE;
        });
    assertThat(sincePauseRequest.elapsed()).isGreaterThanOrEqualTo(PAUSE_EXPIRY);
  }

  int readPauseCount() throws IOException {
    return cluster.getApi(0).get("/moves/" + moveId).get("pauseCount").asInt();
  }

  void finishMove() throws IOException {
    breakpoint.releaseThreads();
    cluster.awaitSwitch(moveId);
  }
}
