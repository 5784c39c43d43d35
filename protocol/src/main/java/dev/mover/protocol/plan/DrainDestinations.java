package dev.mover.protocol.plan;

import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The backlog of each destination of a drain: its inbound moves, those of other drains and of
 * operators included, multiplied by how much slower it is than the others and by the requests that
 * the drain has sent it. The bytes for other namespaces on its hosts count too. Not thread-safe.
 */
final class DrainDestinations {
  /** A move occupies several threads of its destination's leader. */
  static final int MAX_MOVE_COUNT = 256;

  /** A destination counts as slow only beyond this multiple of the usual duration. */
  private static final double SLOWNESS_TOLERANCE = 1.5;

  /**
   * One move that waits for another reason, such as its writers, must not exclude a destination.
   */
  private static final double MAX_RATIO = 16;

  private static final double MAX_LOG_RATIO = Math.log(MAX_RATIO);

  private static final double SAMPLE_WEIGHT = 0.3;
  private static final double REFERENCE_SAMPLE_WEIGHT = 0.05;

  /** A destination that gets no move yields no sample, so its slowness must expire. */
  private static final double SLOWNESS_DECAY_PER_REFRESH = 0.97;

  /** The size class of the samples from transfers in progress. */
  private static final int PROGRESS_SIZE_CLASS = -1;

  /** A member's latency counts beyond twice that of the typical slowest member, plus this. */
  private static final long LATENCY_MARGIN_MICROS = 5_000;

  /** Request rates far below this one have little effect on the backlog. */
  private static final double BASE_REQUESTS_PER_SECOND = 20;

  /** A report of free space lacks the moves that were committed during this many refreshes. */
  private static final int UNREPORTED_REFRESH_COUNT = 4;

  /** The factor for the backlog of a critical move's destination. */
  private static final double CRITICAL_FACTOR = 12;

  /** Namespaces on one host share its processors, but each has its own limit for its clients. */
  private static final double NEIGHBOR_CRITICAL_FACTOR = 3;

  private static final int NEIGHBOR_BYTES_DIVISOR = 2;

  private static final class Load {
    long moveCount;
    long sizeBytes;
    long remainingBytes;

    void addMove(int sign, long moveSizeBytes, long moveRemainingBytes) {
      moveCount += sign;
      sizeBytes += sign * moveSizeBytes;
      remainingBytes += sign * moveRemainingBytes;
    }
  }

  private static final class Destination {
    final Load own = new Load();
    Load other = new Load();

    // Moving averages of the logarithm of a duration relative to the reference.
    double smallLogRatio;
    double largeLogRatio;

    /** The moving average of whether a member was left out of a move's verification. */
    double leftOutFraction;

    /** Roughly what such members have yet to copy of large moves that have ended. */
    double catchUpBytes;

    int memberCount;
    double latencyRatio = 1;

    /** Those of the resources that the drain has assigned. Reports show them only much later. */
    double requestsPerSecond;

    /** The space that is left to drains with fewer destinations. */
    long claimedBytes;

    // The record's `arrived_bytes`: now, and at the latest refreshes, oldest first.
    long arrivedBytes = -1;
    final Deque<Long> earlierArrivedBytes = new ArrayDeque<>();

    long maxAllocatedBytes;

    /** For each of its hosts, the other destinations that have a member there. */
    List<List<Destination>> neighborsByHost = List.of();

    double criticalFactor = 1;

    long getRemainingBytes() {
      return own.remainingBytes + other.remainingBytes;
    }
  }

  private final Map<String, Destination> destinations = new HashMap<>();

  /** The moving average of the logarithm of nanoseconds per byte. */
  private static final class Reference {
    double value;
    long sampleCount;

    /** Returns how far {@code sample} is above the average. */
    double addSample(double sample) {
      value = sampleCount++ == 0 ? sample : value;
      double logRatio = Math.clamp(sample - value, -MAX_LOG_RATIO, MAX_LOG_RATIO);
      value += Math.max(REFERENCE_SAMPLE_WEIGHT, 1.0 / (double) sampleCount) * logRatio;
      return logRatio;
    }
  }

  /** A class is a power of two of the size. */
  private final Map<Integer, Reference> referencesBySizeClass = new HashMap<>();

  /**
   * The median of the destinations' {@code largeLogRatio}, at most 0. Moves accumulate on a slow
   * destination, which then supplies most samples and so seems as fast as the reference.
   */
  private double typicalLargeLogRatio;

  private double totalRequestsPerSecond;
  private int permittedCount = 1;

  /** Takes the latencies of the members, which are known before the first move. */
  void refreshStatuses(List<NamespaceStatus> permitted) {
    permittedCount = Math.max(1, permitted.size());
    long[] latenciesMicros =
        permitted.stream()
            .mapToLong(DrainDestinations::findMaxLatencyMicros)
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    long typicalMicros =
        latenciesMicros.length == 0 ? 0 : latenciesMicros[(latenciesMicros.length - 1) / 2];
    for (NamespaceStatus status : permitted) {
      Destination destination = getDestination(status.getRecord().getName());
      destination.arrivedBytes = status.getRecord().getArrivedBytes();
      destination.maxAllocatedBytes =
          getReportedArrivedBytes(destination) + Placement.getUsableBytes(status);
      destination.memberCount = status.getRecord().getMembersCount();
      destination.latencyRatio =
          Math.clamp(
              findMaxLatencyMicros(status) / (2.0 * typicalMicros + LATENCY_MARGIN_MICROS),
              1,
              MAX_RATIO);
    }
    refreshNeighbors(permitted);
  }

  /** A host of all destinations says nothing about the choice among them. */
  private void refreshNeighbors(List<NamespaceStatus> permitted) {
    Map<String, List<Destination>> destinationsByHost = new HashMap<>();
    for (NamespaceStatus status : permitted) {
      Destination destination = getDestination(status.getRecord().getName());
      destination.neighborsByHost = new ArrayList<>();
      status.getRecord().getMembersList().stream()
          .map(ReplacementPlanner::getHost)
          .distinct()
          .forEach(
              host ->
                  destinationsByHost
                      .computeIfAbsent(host, _ -> new ArrayList<>())
                      .add(destination));
    }
    for (List<Destination> sharing : destinationsByHost.values()) {
      if (sharing.size() < permitted.size()) {
        sharing.forEach(
            destination ->
                destination.neighborsByHost.add(
                    sharing.stream().filter(other -> !other.equals(destination)).toList()));
      }
    }
  }

  void setCriticalDestinations(List<String> namespaces) {
    destinations.values().forEach(destination -> destination.criticalFactor = 1);
    for (String namespace : namespaces) {
      Destination destination = getDestination(namespace);
      destination.criticalFactor = CRITICAL_FACTOR;
      destination.neighborsByHost.stream()
          .flatMap(List::stream)
          .forEach(
              neighbor ->
                  neighbor.criticalFactor =
                      Math.max(neighbor.criticalFactor, NEIGHBOR_CRITICAL_FACTOR));
    }
  }

  /** A rebuilt directory counts from 0. */
  private static long getReportedArrivedBytes(Destination destination) {
    return Math.min(
        destination.arrivedBytes,
        Objects.requireNonNullElse(destination.earlierArrivedBytes.peekFirst(), Long.MAX_VALUE));
  }

  /** Returns the limit for a BeginMove, as of the last {@link #refreshStatuses}. */
  long getMaxAllocatedBytes(String namespace) {
    return getDestination(namespace).maxAllocatedBytes;
  }

  void setClaims(Map<String, Long> claimedBytesByName) {
    destinations.values().forEach(destination -> destination.claimedBytes = 0);
    claimedBytesByName.forEach((name, bytes) -> getDestination(name).claimedBytes = bytes);
  }

  int getPermittedCount() {
    return permittedCount;
  }

  void addRequests(String namespace, double requestsPerSecond) {
    getDestination(namespace).requestsPerSecond += requestsPerSecond;
    totalRequestsPerSecond += requestsPerSecond;
  }

  void addMove(String namespace, long sizeBytes, long remainingBytes) {
    getDestination(namespace).own.addMove(1, sizeBytes, remainingBytes);
  }

  void removeMove(String namespace, long sizeBytes, long remainingBytes) {
    getDestination(namespace).own.addMove(-1, sizeBytes, remainingBytes);
  }

  /** Replaces the open moves that are not the drain's own. Call this about once a second. */
  void refreshOtherMoves(List<MoveRecord> moves) {
    for (Destination destination : destinations.values()) {
      destination.other = new Load();
      if (destination.arrivedBytes >= 0) {
        destination.earlierArrivedBytes.addLast(destination.arrivedBytes);
      }
      if (destination.earlierArrivedBytes.size() > UNREPORTED_REFRESH_COUNT) {
        destination.earlierArrivedBytes.removeFirst();
      }
      destination.smallLogRatio *= SLOWNESS_DECAY_PER_REFRESH;
      destination.largeLogRatio *= SLOWNESS_DECAY_PER_REFRESH;
      destination.leftOutFraction *= SLOWNESS_DECAY_PER_REFRESH;
      destination.catchUpBytes *= SLOWNESS_DECAY_PER_REFRESH;
    }
    double[] logRatios =
        destinations.values().stream().mapToDouble(each -> each.largeLogRatio).sorted().toArray();
    typicalLargeLogRatio =
        logRatios.length == 0 ? 0 : Math.min(0, logRatios[(logRatios.length - 1) / 2]);
    for (MoveRecord move : moves) {
      long remainingBytes = SpaceClaims.getRemainingBytes(move);
      getDestination(move.getDestination().getNamespace())
          .other
          .addMove(1, Math.max(remainingBytes, move.getReservedBytes()), remainingBytes);
    }
  }

  void recordDuration(String namespace, long sizeBytes, Duration duration) {
    addSample(
        namespace,
        DrainQueue.isSmall(sizeBytes) ? 0 : Long.SIZE - Long.numberOfLeadingZeros(sizeBytes),
        Math.max(sizeBytes, DrainQueue.MOVE_COST_BYTES),
        duration);
  }

  /** Takes the recent rate of an unfinished transfer. */
  void recordProgress(String namespace, double bytesPerSecond) {
    addSample(
        namespace, PROGRESS_SIZE_CLASS, Math.max(1, (long) bytesPerSecond), Duration.ofSeconds(1));
  }

  /** The old copy of a move waits for a member that is left out. */
  void recordVerification(String namespace, int verifiedCount, long sizeBytes) {
    Destination destination = getDestination(namespace);
    boolean isMemberLeftOut = verifiedCount < destination.memberCount;
    destination.leftOutFraction +=
        SAMPLE_WEIGHT * ((isMemberLeftOut ? 1 : 0) - destination.leftOutFraction);
    if (isMemberLeftOut && !DrainQueue.isSmall(sizeBytes)) {
      // The member may lack only the last pieces of a very large copy.
      destination.catchUpBytes += (double) Math.min(sizeBytes, DrainByteWindow.MAX_BYTES_PER_MOVE);
    }
  }

  private void addSample(String namespace, int sizeClass, long costBytes, Duration duration) {
    double sample = Math.log((double) Math.max(1, duration.toNanos()) / (double) costBytes);
    double logRatio =
        referencesBySizeClass.computeIfAbsent(sizeClass, _ -> new Reference()).addSample(sample);
    Destination destination = getDestination(namespace);
    if (sizeClass == 0) {
      destination.smallLogRatio += SAMPLE_WEIGHT * (logRatio - destination.smallLogRatio);
    } else {
      destination.largeLogRatio += SAMPLE_WEIGHT * (logRatio - destination.largeLogRatio);
    }
  }

  boolean hasCapacity(String namespace) {
    return getDestination(namespace).own.moveCount < MAX_MOVE_COUNT;
  }

  /** Returns the backlog of {@code namespace} with a new move, or infinity if it takes no more. */
  double computeBacklog(String namespace, long sizeBytes) {
    Destination destination = getDestination(namespace);
    if (destination.own.moveCount >= MAX_MOVE_COUNT) {
      return Double.POSITIVE_INFINITY;
    }
    long backlog =
        DrainQueue.isSmall(sizeBytes)
            ? destination.own.moveCount + destination.other.moveCount + 1
            : destination.getRemainingBytes()
                + computeNeighborBytes(destination) / NEIGHBOR_BYTES_DIVISOR
                + (long) destination.catchUpBytes
                + sizeBytes;
    double requestLoad =
        destination.requestsPerSecond
            / (BASE_REQUESTS_PER_SECOND + totalRequestsPerSecond / permittedCount);
    return backlog * computeSlowness(destination) * (1 + requestLoad) * destination.criticalFactor;
  }

  /** Returns the bytes that other namespaces have yet to receive on its busiest host. */
  private static long computeNeighborBytes(Destination destination) {
    return destination.neighborsByHost.stream()
        .mapToLong(neighbors -> neighbors.stream().mapToLong(Destination::getRemainingBytes).sum())
        .max()
        .orElse(0);
  }

  /** A status is seconds old and most moves take milliseconds, so its move count is replaced. */
  NamespaceStatus addPendingLoad(NamespaceStatus status) {
    Destination destination = getDestination(status.getRecord().getName());
    return status.toBuilder()
        .setRecord(
            status.getRecord().toBuilder()
                .setInboundMoveCount(destination.own.moveCount + destination.other.moveCount))
        .setFreeBytes(
            status.getFreeBytes()
                - destination.own.sizeBytes
                - destination.other.sizeBytes
                - destination.claimedBytes
                - (destination.arrivedBytes - getReportedArrivedBytes(destination)))
        .build();
  }

  /** Small moves also avoid a destination whose large ones lag, since those may be the tail. */
  private double computeSlowness(Destination destination) {
    double durationRatio =
        Math.exp(
                Math.max(
                    destination.smallLogRatio, destination.largeLogRatio - typicalLargeLogRatio))
            / SLOWNESS_TOLERANCE;
    double leftOutRatio = Math.pow(MAX_RATIO, destination.leftOutFraction) / SLOWNESS_TOLERANCE;
    return Math.max(destination.latencyRatio, Math.max(durationRatio, leftOutRatio));
  }

  private static long findMaxLatencyMicros(NamespaceStatus status) {
    return status.getReportsList().stream()
        .mapToLong(
            report ->
                Math.max(
                    report.getLeadership().getLatencyMicros(),
                    report.getLeadership().getSlowestPeerMicros()))
        .max()
        .orElse(0);
  }

  private Destination getDestination(String namespace) {
    return destinations.computeIfAbsent(namespace, _ -> new Destination());
  }
}
