package dev.mover.storage.command;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.peer.RetentionAges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how long this member has run since it saw a copy closed or retired. A wrong time server
 * sets the wall clocks of all nodes alike, so their agreement does not show that a retention has
 * passed.
 *
 * <p>Downtime, a crash and the loss of the file only prolong a retention. One thread calls {@link
 * #updateTimers}; any thread may read.
 */
public final class RetentionTimers {
  public static final Duration UPDATE_INTERVAL = Duration.ofSeconds(30);

  /** A timer starts at the next update, which must not delay the end of the retention. */
  private static final long TOLERANCE_MILLIS = 2 * UPDATE_INTERVAL.toMillis();

  private static final Logger LOG = LoggerFactory.getLogger(RetentionTimers.class);

  /** {@code startMillis} is the record's wall time, which only distinguishes two closes. */
  private record Retention(CopyId copy, long startMillis) {}

  private final Path file;
  private final Ticker ticker;
  private volatile Map<Retention, Long> monotonicStartsMillis;

  public RetentionTimers(Path dataDirectory, Ticker ticker) {
    this.file = dataDirectory.resolve("retention");
    this.ticker = ticker;
    Map<Retention, Long> startsMillis = new HashMap<>();
    long nowMillis = getMonotonicMillis();
    for (RetentionAges.Entry entry : readAges().getEntriesList()) {
      startsMillis.put(
          new Retention(entry.getCopy(), entry.getStartMillis()), nowMillis - entry.getAgeMillis());
    }
    monotonicStartsMillis = startsMillis;
  }

  /** Keeps a timer for each of {@code records} that is closed or retired, and saves their ages. */
  public void updateTimers(Collection<CopyRecord> records) throws IOException {
    Map<Retention, Long> previous = monotonicStartsMillis;
    Map<Retention, Long> next = new HashMap<>();
    for (CopyRecord record : records) {
      findRetention(record)
          .ifPresent(key -> next.put(key, previous.getOrDefault(key, getMonotonicMillis())));
    }
    monotonicStartsMillis = next;
    if (!previous.isEmpty()) {
      writeAges(next);
    }
  }

  /** Returns the time left of {@code retentionMillis}; 0 unless {@code copy} is in a retention. */
  long getRemainingMillis(CopyRecord copy, long retentionMillis) {
    Retention retention = findRetention(copy).orElse(null);
    if (retention == null) {
      return 0;
    }
    long nowMillis = getMonotonicMillis();
    long ageMillis = nowMillis - monotonicStartsMillis.getOrDefault(retention, nowMillis);
    return Math.max(retentionMillis - TOLERANCE_MILLIS - ageMillis, 0);
  }

  private static Optional<Retention> findRetention(CopyRecord copy) {
    if (copy.getState() == CopyState.RETIRED) {
      return Optional.of(new Retention(copy.getId(), copy.getRetiredAtMillis()));
    }
    return Copies.isCurrent(copy) && copy.getAttributes().getClosed()
        ? Optional.of(new Retention(copy.getId(), copy.getAttributes().getClosedAtMillis()))
        : Optional.empty();
  }

  private RetentionAges readAges() {
    try {
      byte[] bytes = Files.readAllBytes(file);
      int length = bytes.length - Integer.BYTES;
      if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
        throw new IOException("it does not match its checksum");
      }
      return RetentionAges.parseFrom(ByteBuffer.wrap(bytes, 0, length));
    } catch (NoSuchFileException _) {
      return RetentionAges.getDefaultInstance();
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so every retention restarts on this node: {}", file, e.toString());
      return RetentionAges.getDefaultInstance();
    }
  }

  private void writeAges(Map<Retention, Long> startsMillis) throws IOException {
    long nowMillis = getMonotonicMillis();
    RetentionAges.Builder ages = RetentionAges.newBuilder();
    startsMillis.forEach(
        (retention, startMillis) ->
            ages.addEntries(
                RetentionAges.Entry.newBuilder()
                    .setCopy(retention.copy())
                    .setStartMillis(retention.startMillis())
                    .setAgeMillis(nowMillis - startMillis)));
    byte[] bytes = ages.build().toByteArray();
    DurableFiles.replace(
        file,
        ByteBuffer.allocate(bytes.length + Integer.BYTES)
            .put(bytes)
            .putInt(computeChecksum(bytes, bytes.length))
            .array());
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }
}
