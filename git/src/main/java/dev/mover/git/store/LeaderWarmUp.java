package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.fetch.ReadService;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.Change;
import dev.mover.runtime.WorkerThreads;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM of a follower compile the code that only a leader runs, so that a new leader serves
 * its backlog at full speed. One thread validates, advertises and fetches the first applied pushes,
 * and discards the results. It reads only immutable states and packs in memory, and no file.
 *
 * <p>The state is static because compiled code belongs to the process.
 */
final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);
  private static final int MAX_CHANGE_BYTES = 64 << 10;
  private static final Executor EXECUTOR = WorkerThreads.createBoundedExecutor("warm-up", 1);
  private static final Semaphore QUEUE_PERMITS = new Semaphore(32);

  /** The optimizing compiler's threshold is 5,000 calls, and rises with its queue length. */
  private static final AtomicLong REMAINING_PUSH_COUNT = new AtomicLong(12_000);

  private LeaderWarmUp() {}

  /** Counts a push that this process validated as a leader. */
  static void recordValidatedPush() {
    REMAINING_PUSH_COUNT.decrementAndGet();
  }

  /** Never blocks. {@code change} led from {@code previous} to {@code next}. */
  static void offerChange(
      Change change, PayloadFiles payloads, RepositoryState previous, RepositoryState next) {
    if (REMAINING_PUSH_COUNT.get() <= 0
        || previous.memoryPacks().isEmpty()
        || change.getPayloadsCount() > 0
        || change.getBody().size() > MAX_CHANGE_BYTES
        || !QUEUE_PERMITS.tryAcquire()) {
      return;
    }
    REMAINING_PUSH_COUNT.decrementAndGet();
    EXECUTOR.execute(
        () -> {
          try {
            DecodedChange decoded = new DecodedChange(change, payloads);
            List<RefUpdate> updates = decoded.readRefUpdates();
            if (updates.size() == 1) {
              validatePush(updates.getFirst(), decoded.getInlinePackBytes(), previous, payloads);
              serveReads(updates.getFirst(), next);
            }
          } catch (IOException e) {
            LOG.debug("A warm-up request needs an object that is not in memory", e);
          } catch (RuntimeException e) {
            LOG.warn("A warm-up request failed", e);
          } finally {
            QUEUE_PERMITS.release();
          }
        });
  }

  private static void validatePush(
      RefUpdate update, ByteString pack, RepositoryState state, PayloadFiles payloads)
      throws IOException {
    ByteString.Output request = ByteString.newOutput();
    PacketLines.writeLine(
        request,
        update.oldId().name()
            + " "
            + update.newId().name()
            + " "
            + update.name()
            + "\0report-status");
    PacketLines.writeFlush(request);
    pack.writeTo(request);
    try (ObjectReader reader = new ObjectReader(List.of(), state.memoryPacks());
        PreparedPush push =
            PreparedPush.receive(
                new BufferedInputStream(request.toByteString().newInput()), reader, payloads)) {
      var _ = push.decide(state.refState());
    }
  }

  private static void serveReads(RefUpdate update, RepositoryState state) throws IOException {
    for (RequestBody request :
        List.of(
            GitRequests.encodeReceivePackAdvertisement(),
            GitRequests.encodeUploadPackAdvertisement(0))) {
      var _ = ReadService.tryAdvertiseFromMemory(state.refState(), encodeBody(request));
    }
    RequestBody fetch =
        GitRequests.encodeUploadPack(
            0,
            output -> {
              PacketLines.writeLine(
                  output, "want " + update.newId().name() + " side-band-64k ofs-delta no-progress");
              PacketLines.writeFlush(output);
              PacketLines.writeLine(output, "have " + update.oldId().name());
              PacketLines.writeLine(output, "done");
            });
    try (ObjectReader reader = new ObjectReader(List.of(), state.memoryPacks())) {
      new ReadService(state.refState(), reader)
          .serveRead(encodeBody(fetch).newInput(), ByteString.newOutput());
    }
  }

  private static ByteString encodeBody(RequestBody body) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    body.writeTo(output);
    return output.toByteString();
  }
}
