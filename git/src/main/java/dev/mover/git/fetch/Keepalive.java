package dev.mover.git.fetch;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Sends an empty data packet every few seconds while a fetch is enumerated or waits for memory. */
final class Keepalive {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PacketOutput output;
  private final boolean sideband;
  private long lastSentNanos = System.nanoTime();

  Keepalive(PacketOutput output, boolean sideband) {
    this.output = output;
    this.sideband = sideband;
  }

  /** Throws if the client has disconnected, which ends the enumeration. */
  void sendIfDue() throws IOException {
    if (sideband && System.nanoTime() - lastSentNanos > INTERVAL_NANOS) {
      announceWait();
    }
  }

  /** Starts the response, so that the gateway no longer counts the request as unanswered. */
  void announceWait() throws IOException {
    if (sideband) {
      output.writeBandMessage(PacketOutput.DATA_BAND, "");
    }
    output.drainBuffer().flush();
    lastSentNanos = System.nanoTime();
  }
}
