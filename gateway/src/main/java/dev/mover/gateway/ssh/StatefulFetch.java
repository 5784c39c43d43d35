package dev.mover.gateway.ssh;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.smarthttp.GitOperations.RetainedBytes;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * One fetch of protocol version 0, in which the server remembers the negotiation. The gateway holds
 * that state and sends storage only stateless requests, so each step is held and replayed by
 * itself:
 *
 * <ol>
 *   <li>The wants, if they change the depth. The response is the shallow section.
 *   <li>For each batch of haves, a request that finds the common ones.
 *   <li>The wants, every common have and "done". The response repeats what the client has received,
 *       and continues with the pack.
 * </ol>
 */
final class StatefulFetch {
  /** With more wants, a batch's request has only these, and the client never gets "ready". */
  private static final int MAX_BATCH_WANT_COUNT = 1000;

  /** The latest common haves that accompany a batch. They only make "ready" come earlier. */
  private static final int MAX_REPEATED_HAVE_COUNT = 256;

  /** Git flushes after 32 haves, and JGit after at most 256. */
  private static final int MAX_BATCH_HAVE_COUNT = 1024;

  /** An object id in a linked set, and its line in the last request. */
  private static final int BYTES_PER_ID = 160;

  /** Sends one stateless request to storage. */
  @FunctionalInterface
  interface Storage {
    void serveRequest(InputStream request, OutputStream response) throws IOException;
  }

  /** The values of the client's choice among the multi_ack capabilities. */
  private enum AckMode {
    SINGLE,
    MULTI,
    DETAILED
  }

  private final ClientInput input;
  private final OutputStream output;
  private final Storage storage;
  private final MemoryReservation memory;
  private final List<String> batchWants = new ArrayList<>();
  private final List<ObjectId> batch = new ArrayList<>();
  private final SequencedSet<ObjectId> commonIds = new LinkedHashSet<>();
  private AckMode ackMode = AckMode.SINGLE;
  private boolean hasOmittedWants;
  private boolean changesDepth;
  private boolean requestsNoDone;

  /** The sum of the hashes of the shallow lines sent, minus those of the last response. */
  private long shallowChecksum;

  private boolean isInShallowSection;

  /** The caller closes {@code memory}, which grows with the negotiation. */
  StatefulFetch(ClientInput input, OutputStream output, Storage storage, MemoryReservation memory) {
    this.input = input;
    this.output = output;
    this.storage = storage;
    this.memory = memory;
  }

  /** Returns the client's first section, which the caller retains for {@link #serveFetch}. */
  InputStream openWants() {
    return new SectionStream(input, this::observeWantLine);
  }

  void serveFetch(RetainedBytes wants) throws IOException {
    if (requestsNoDone) {
      throw HttpError.invalidArgument("the capability no-done is only for smart HTTP");
    }
    if (changesDepth) {
      storage.serveRequest(wants.openStream(), new LineFilter(output, this::forwardShallowLine));
      output.flush();
    }
    for (String line = input.readLine(); !"done".equals(line); line = input.readLine()) {
      if (line != null) {
        batch.add(parseHave(line));
      }
      if (line == null || batch.size() == MAX_BATCH_HAVE_COUNT) {
        acknowledgeBatch(/* isFlush= */ line == null);
      }
    }
    ByteString.Output haves = ByteString.newOutput();
    writeHaves(Iterables.concat(commonIds, batch), haves);
    PacketLines.writeLine(haves, "done");
    isInShallowSection = changesDepth;
    storage.serveRequest(
        new SequenceInputStream(wants.openStream(), haves.toByteString().newInput()),
        new LineFilter(output, this::handleFinalLine));
  }

  private void observeWantLine(String line) {
    if (line.startsWith("want ")) {
      List<String> words = Splitter.on(' ').splitToList(line.strip() + ' ');
      if (words.contains("multi_ack_detailed")) {
        ackMode = AckMode.DETAILED;
      } else if (words.contains("multi_ack")) {
        ackMode = AckMode.MULTI;
      }
      requestsNoDone |= words.contains("no-done");
      // Storage reports a malformed id with the last request.
      if (batchWants.size() < MAX_BATCH_WANT_COUNT && ObjectId.isId(words.get(1))) {
        batchWants.add(words.get(1));
      } else {
        hasOmittedWants = true;
      }
    }
    changesDepth |=
        line.startsWith("deepen-since ")
            || line.startsWith("deepen-not ")
            || (line.startsWith("deepen ") && !line.matches("deepen 0+\n?"));
  }

  private static ObjectId parseHave(String line) throws HttpError {
    String digits = line.startsWith("have ") ? line.substring("have ".length()) : "";
    if (!ObjectId.isId(digits)) {
      throw HttpError.invalidArgument(
          "unexpected line in upload-pack request: expected 'done', or 'have' and %d hexadecimal digits"
              .formatted(Constants.OBJECT_ID_STRING_LENGTH));
    }
    return ObjectId.fromString(digits);
  }

  private boolean forwardShallowLine(@Nullable String line) throws IOException {
    if (line == null) {
      PacketLines.writeFlush(output);
    } else {
      checkNoError(line);
      shallowChecksum += hashLine(line);
      PacketLines.writeLine(output, line);
    }
    return true;
  }

  private void acknowledgeBatch(boolean isFlush) throws IOException {
    // Without multi_ack, the client stops at the first ACK.
    if (!batch.isEmpty() && (ackMode != AckMode.SINGLE || commonIds.isEmpty())) {
      if (!memory.tryResize(
          (long) BYTES_PER_ID * (batchWants.size() + commonIds.size() + batch.size()))) {
        throw HttpError.unavailable("the gateway has no memory for the negotiation, please retry");
      }
      ByteString.Output request = ByteString.newOutput();
      String capabilities = " multi_ack_detailed";
      for (String want : batchWants) {
        PacketLines.writeLine(request, "want " + want + capabilities);
        capabilities = "";
      }
      PacketLines.writeFlush(request);
      writeHaves(Iterables.limit(commonIds.reversed(), MAX_REPEATED_HAVE_COUNT), request);
      writeHaves(batch, request);
      PacketLines.writeFlush(request);
      storage.serveRequest(
          request.toByteString().newInput(), new LineFilter(output, this::handleBatchLine));
    }
    batch.clear();
    if (isFlush && (ackMode != AckMode.SINGLE || commonIds.isEmpty())) {
      PacketLines.writeLine(output, "NAK");
    }
    output.flush();
  }

  private boolean handleBatchLine(@Nullable String line) throws IOException {
    checkNoError(line);
    List<String> words = Splitter.on(' ').splitToList(String.valueOf(line));
    if (words.getLast().equals("ready") && ackMode == AckMode.DETAILED && !hasOmittedWants) {
      PacketLines.writeLine(output, "ACK " + commonIds.getLast().name() + " ready");
    } else if (words.getLast().equals("common")
        && commonIds.add(ObjectId.fromString(words.get(1)))) {
      if (ackMode != AckMode.SINGLE) {
        String status = ackMode == AckMode.DETAILED ? " common" : " continue";
        PacketLines.writeLine(output, "ACK " + words.get(1) + status);
      } else if (commonIds.size() == 1) {
        PacketLines.writeLine(output, "ACK " + words.get(1));
      }
    }
    return true;
  }

  private boolean handleFinalLine(@Nullable String line) throws IOException {
    checkNoError(line);
    if (line == null) {
      isInShallowSection = false;
      if (shallowChecksum != 0) {
        throw HttpError.unavailable(
            "a ref of --shallow-exclude has changed during the fetch, please retry");
      }
      return true;
    }
    if (isInShallowSection) {
      shallowChecksum -= hashLine(line);
      return true;
    }
    if (line.endsWith(" common") || line.endsWith(" continue")) {
      return true;
    }
    // The line that precedes the pack must agree with the earlier ones, even after a prune.
    if (commonIds.isEmpty()) {
      PacketLines.writeLine(output, line);
    } else if (ackMode != AckMode.SINGLE) {
      PacketLines.writeLine(output, "ACK " + commonIds.getLast().name());
    }
    return false;
  }

  private static void writeHaves(Iterable<ObjectId> ids, OutputStream request) throws IOException {
    for (ObjectId id : ids) {
      PacketLines.writeLine(request, "have " + id.name());
    }
  }

  private static void checkNoError(@Nullable String line) throws HttpError {
    if (line != null && line.startsWith("ERR ")) {
      throw HttpError.invalidArgument(PacketLines.decodeText(line.substring("ERR ".length())));
    }
  }

  private static long hashLine(String line) {
    return Hashing.sipHash24().hashUnencodedChars(line).asLong();
  }
}
