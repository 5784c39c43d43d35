package dev.mover.directory;

import com.google.common.base.Stopwatch;
import dev.mover.protocol.WitnessRequest;
import dev.mover.protocol.WitnessResponse;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.replication.GroupWitness;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A directory member's side of {@link DirectoryMethods#EXCHANGE_POSITIONS}. Each member remembers
 * the namespaces' positions by itself, so no majority is needed. The callers remember the
 * directory's position, and repeat it in every request. Thread-safe.
 */
final class WitnessService implements GroupWitness, Closeable {
  /** Every running node calls within this time. */
  private static final Duration COLLECTION_TIME = Duration.ofMillis(1200);

  /** The directory must start even if no other node does. */
  private static final Duration FIRST_CALL_TIMEOUT = Duration.ofSeconds(5);

  private final WitnessStore store;
  private final HeartbeatRegistry heartbeats;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Stopwatch sinceFirstCall = Stopwatch.createUnstarted();

  WitnessService(Path dataDirectory, HeartbeatRegistry heartbeats) {
    store = new WitnessStore(dataDirectory);
    this.heartbeats = heartbeats;
  }

  WitnessResponse exchangePositions(
      WitnessRequest request, ReplicatedLog<?> log, DirectoryStore directory) throws IOException {
    store.recordPositions(List.of(request.getGroupPosition()));
    store.recordPositions(request.getDirectoryPositionsList());
    String groupId = request.getGroupPosition().getGroupId();
    if (request.getDirectoryPositionsCount() > 0) {
      startCollection();
      // The heartbeat of a namespace's member says whether its group is established or fenced.
      if (groupId.isEmpty()) {
        heartbeats.recordDirectoryUser(request.getNodeId());
      }
    }
    WitnessResponse.Builder response =
        WitnessResponse.newBuilder().addAllGroupPositions(store.findPositions(groupId));
    LogStatus status = log.getStatus();
    // A directory that has never served leaves no trace, so it can be erased and formed again.
    if (status.ready() && directory.read(DirectoryStateMachine::hasNamespaces)) {
      response.setDirectoryPosition(log.getCommittedPosition());
      status.members().forEach(member -> response.addMemberAddresses(member.getAddress()));
    }
    return response.build();
  }

  @Override
  public synchronized Observation getObservation(String groupId) {
    boolean isComplete =
        sinceFirstCall.isRunning()
            ? sinceFirstCall.elapsed().compareTo(COLLECTION_TIME) >= 0
            : sinceStart.elapsed().compareTo(FIRST_CALL_TIMEOUT) >= 0;
    return new Observation(store.listPositions(), isComplete);
  }

  @Override
  public void close() {
    store.close();
  }

  private synchronized void startCollection() {
    if (!sinceFirstCall.isRunning()) {
      sinceFirstCall.start();
    }
  }
}
