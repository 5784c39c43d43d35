package dev.mover.protocol.plan;

import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.time.Duration;

/**
 * An unfinished move of a drain, and the rate of its transfer to the slowest member. Not
 * thread-safe.
 */
final class DrainMove {
  /** A move of this size spends its time on bytes, and adds few commands to any log. */
  private static final long MIN_BULK_BYTES = 16 << 20;

  private static final double RATE_PERIOD_SECONDS = 4;

  private final String id;
  private final Candidate candidate;
  private final String destination;
  private int runLength = 1;
  private long transferredBytes;
  private long laggingBytes;

  // Both decay with the rate's period.
  private double recentBytes;
  private double recentSeconds;

  private Duration transferTime = Duration.ZERO;
  private boolean isVerified;

  DrainMove(String id, Candidate candidate, String destination) {
    this.id = id;
    this.candidate = candidate;
    this.destination = destination;
  }

  static boolean isBulk(Candidate candidate) {
    return candidate.sizeBytes() >= MIN_BULK_BYTES;
  }

  String getId() {
    return id;
  }

  Candidate getCandidate() {
    return candidate;
  }

  String getDestination() {
    return destination;
  }

  /** Returns the number of moves that began together with this one, itself included. */
  int getRunLength() {
    return runLength;
  }

  void setRunLength(int moveCount) {
    runLength = moveCount;
  }

  long getTransferredBytes() {
    return transferredBytes;
  }

  long getRemainingBytes() {
    return isVerified ? 0 : Math.max(0, candidate.sizeBytes() - transferredBytes + laggingBytes);
  }

  Duration getTransferTime() {
    return transferTime;
  }

  double getBytesPerSecond() {
    double slowestShare = 1 - (double) laggingBytes / (double) Math.max(1, transferredBytes);
    return recentSeconds == 0 ? 0 : slowestShare * recentBytes / recentSeconds;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** Takes the reply to a transfer round that took {@code latency}, and returns the added bytes. */
  long recordRound(TransferRoundResponse response, boolean isCopyVerified, Duration latency) {
    // A new leader of the destination counts from 0.
    long addedBytes = Math.max(0, response.getTransferredBytes() - transferredBytes);
    transferredBytes = response.getTransferredBytes();
    laggingBytes = response.getLaggingBytes();
    isVerified = isCopyVerified;
    double seconds = (double) latency.toNanos() / 1e9;
    double decay = Math.exp(-seconds / RATE_PERIOD_SECONDS);
    recentBytes = decay * recentBytes + (double) addedBytes;
    recentSeconds = decay * recentSeconds + seconds;
    transferTime = transferTime.plus(latency);
    return addedBytes;
  }
}
