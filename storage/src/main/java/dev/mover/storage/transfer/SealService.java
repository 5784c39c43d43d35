package dev.mover.storage.transfer;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.Remainders;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.AppendRemainderRequest;
import dev.mover.storage.peer.AppendRemainderResponse;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.ChangeBuffer;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals a copy on the source's leader. The writers of one that is in use wait for one commit:
 *
 * <pre>
 * writers run    Append of the changes so far, which also opens the connection and the replica
 * writers wait   Seal with the remainder, concurrently with its Append
 *                Activate, concurrently with the held writes
 * </pre>
 *
 * If the first step fails, Seal has no remainder. A later write then rejects it, and the
 * coordinator continues with Pause.
 */
public final class SealService {
  private static final Logger LOG = LoggerFactory.getLogger(SealService.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SLOW_CUTOVER_TIME = Duration.ofMillis(250);
  private static final Duration GATE_TIMEOUT = Duration.ofMillis(750);

  /** Below the coordinator's timeout for the Seal, even with that of the gate. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(2);

  /** The changes after a version, and the source's digest at that version. */
  private record Remainder(ByteString baseDigest, ChangeRange range) {}

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final NamespaceLocator namespaces;

  public SealService(NamespaceGroup group, ReplicaSet replicas, NamespaceLocator namespaces) {
    this.group = group;
    this.replicas = replicas;
    this.namespaces = namespaces;
  }

  /** Returns whether {@code command} is a Seal that {@link #sealBusyCopy} should propose. */
  public boolean isBusySeal(NamespaceCommand.Builder command) {
    Replica replica =
        command.hasSeal() ? replicas.findReplica(command.getCopy()).orElse(null) : null;
    if (replica == null) {
      return false;
    }
    CopyRecord record = replica.getRecord();
    NamespaceCommand.Seal seal = command.getSeal();
    return record.getState() == CopyState.ACTIVE
        && Copies.isPinnedBy(record, seal.getDestination().getEpoch())
        && Remainders.isAllowed(record, seal.getVersion())
        && (record.getVersion() > seal.getVersion()
            || replica
                .getRequestRate()
                .hasRequestAfter(System.nanoTime() - IDLE_TIMEOUT.toNanos()));
  }

  /** Adds the source's digest to a Seal without a remainder, if the copy has its version. */
  public void completeSeal(NamespaceCommand.Builder command) throws IOException {
    NamespaceCommand.Seal.Builder seal =
        command.getSealBuilder().clearRemainder().clearSourceDigest().setRequiresNoHold(true);
    Optional<Replica> replica =
        replicas
            .findReplica(command.getCopy())
            .filter(found -> Copies.isCurrent(found.getRecord()));
    if (replica.isPresent()) {
      VersionedDigest state = replica.get().readDigest();
      if (state.version() == seal.getVersion()) {
        seal.setSourceDigest(state.digest().toBytes());
      }
    }
  }

  public CommandResult sealBusyCopy(NamespaceCommand.Builder command) throws IOException {
    Replica replica = replicas.getReplica(command.getCopy());
    Route route = command.getSeal().getDestination();
    GroupClient destination = namespaces.getClient(route.getNamespace());
    Optional<AppendRemainderResponse> prepared = prepareDestination(replica, command, destination);
    if (prepared.isEmpty()) {
      completeSeal(command);
      return group.propose(command);
    }
    CopyRecord staged = prepared.get().getRecord();
    command.getSealBuilder().setVersion(staged.getVersion()).setDigest(staged.getDigest());
    Failpoints.reach("storage.closeGate", staged.getId().getResourceId());
dev.mover.runtime.Trace.begin(command.getCopy().getResourceId(), "s.close:" + staged.getSpec().getKind());
    Stopwatch sinceGateClosed = Stopwatch.createStarted();
    boolean isGateClosed = replica.getWriteGate().tryClose(route.getEpoch(), GATE_TIMEOUT);
    Duration idleTime = sinceGateClosed.elapsed();
dev.mover.runtime.Trace.add(command.getCopy().getResourceId(), "s.idle");
    try {
      completeSeal(command);
      Optional<Remainder> remainder = findRemainder(replica, command.getSeal());
      if (remainder.isPresent() && remainder.get().range().getChangesCount() > 0) {
        ChangeRange range = remainder.get().range();
        command.getSealBuilder().setSourceDigest(remainder.get().baseDigest()).setRemainder(range);
        var _ = sendAsync(destination, PeerMethods.APPEND_REMAINDER, createRequest(command, range));
        chargeBandwidth(prepared.get(), range);
      }
      dev.mover.runtime.Trace.add(command.getCopy().getResourceId(), "s.propose");
CommandResult result = group.propose(command);
dev.mover.runtime.Trace.add(command.getCopy().getResourceId(), "s.sealed");
      if (result.getRejection().isEmpty()) {
        Duration sealTime = sinceGateClosed.elapsed();
        NamespaceCommand activation = Copies.createActivation(result.getRecord());
        var _ =
            Failpoints.reachAsync(
                    "storage.activateSuccessor",
                    staged.getId().getResourceId(),
                    () -> sendAsync(destination, StorageMethods.EXECUTE, activation))
                .whenComplete(
                    (_, _) -> logIfSlow(command, idleTime, sealTime, sinceGateClosed.elapsed()));
      }
      return result;
    } finally {
      if (isGateClosed) {
        replica.getWriteGate().open();
      }
    }
  }

  private static void logIfSlow(
      NamespaceCommand.Builder command, Duration idleTime, Duration sealTime, Duration endTime) {
    if (endTime.compareTo(SLOW_CUTOVER_TIME) > 0) {
      LOG.info(
          "Slow cutover: copy={} to={} remainder_bytes={} last_write_ms={} seal_ms={} activate_ms={}",
          Copies.formatId(command.getCopy()),
          command.getSeal().getDestination().getNamespace(),
          command.getSeal().getRemainder().getSerializedSize(),
          idleTime.toMillis(),
          sealTime.minus(idleTime).toMillis(),
          endTime.minus(sealTime).toMillis());
    }
  }

  /** Returns empty unless the destination is verified, has space and has just committed. */
  private static Optional<AppendRemainderResponse> prepareDestination(
      Replica replica, NamespaceCommand.Builder command, GroupClient destination) {
    try {
      Failpoints.reach("storage.prepareDestination", command.getCopy().getResourceId());
      Optional<Remainder> remainder = findRemainder(replica, command.getSeal());
      if (remainder.isEmpty()) {
        throw new IOException("its changes are too large, not in memory, or follow another digest");
      }
      AppendRemainderResponse response =
          destination.call(
              PeerMethods.APPEND_REMAINDER,
              createRequest(command, remainder.get().range()).toBuilder()
                  .setPrecedesSeal(true)
                  .build(),
              APPEND_TIMEOUT);
      chargeBandwidth(response, remainder.get().range());
      return Optional.of(response).filter(AppendRemainderResponse::getIsReady);
    } catch (IOException e) {
      LOG.info(
          "The Seal of copy {} has no remainder: {}",
          Copies.formatId(command.getCopy()),
          e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * Returns the changes after the version of {@code seal}, unless they are too large or no longer
   * in memory, or the destination's digest differs from the source's at that version.
   */
  private static Optional<Remainder> findRemainder(Replica replica, NamespaceCommand.Seal seal)
      throws IOException {
    CopyRecord record = replica.getRecord();
    // This also applies the record's changes, which adds them to the journal.
    VersionedDigest latest = replica.readDigest();
    List<ChangeBuffer.Entry> entries = replica.getJournal().getEntriesAfter(seal.getVersion());
    long changeCount = record.getVersion() - seal.getVersion();
    if (changeCount < 0
        || entries.size() < changeCount
        || (entries.isEmpty() && latest.version() != seal.getVersion())) {
      return Optional.empty();
    }
    ByteString baseDigest =
        Objects.requireNonNull(
                entries.isEmpty() ? latest.digest() : entries.getFirst().baseDigest())
            .toBytes();
    ChangeRange.Builder range =
        ChangeRange.newBuilder()
            .setBaseVersion(seal.getVersion())
            .setDigest(baseDigest)
            .setAttributes(record.getAttributes());
    for (ChangeBuffer.Entry entry : entries.subList(0, (int) changeCount)) {
      range.addChanges(entry.change()).setDigest(Objects.requireNonNull(entry.digest()).toBytes());
    }
    return Optional.of(new Remainder(baseDigest, range.build()))
        .filter(remainder -> baseDigest.equals(seal.getDigest()))
        .filter(remainder -> remainder.range().getSerializedSize() <= Remainders.MAX_BYTES);
  }

  private static AppendRemainderRequest createRequest(
      NamespaceCommand.Builder command, ChangeRange range) {
    long epoch = command.getSeal().getDestination().getEpoch();
    return AppendRemainderRequest.newBuilder()
        .setCopy(Copies.createId(command.getCopy().getResourceId(), epoch))
        .setRange(range)
        .build();
  }

  private static void chargeBandwidth(AppendRemainderResponse response, ChangeRange range) {
    BandwidthLimit limit = response.getBandwidthLimit();
    if (limit.getBytesPerSecond() > 0) {
      BackgroundScheduler.PROCESS
          .getCeiling(limit.getGroup(), limit.getBytesPerSecond())
          .correctCharge(range.getSerializedSize());
    }
  }

  /** Makes one attempt. Others repeat a lost Activate, which then fetches a lost remainder. */
  private static <Q extends MessageLite, R extends MessageLite> CompletableFuture<Void> sendAsync(
      GroupClient destination, RpcMethod<Q, R> method, Q request) {
    try {
      return destination
          .getRpcClient()
          .callMultiplexed(
              destination.getLeaderAddress(),
              method,
              request,
              ByteString.EMPTY,
              APPEND_TIMEOUT,
              new Cancellation())
          .thenAccept(_ -> {});
    } catch (RpcException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
