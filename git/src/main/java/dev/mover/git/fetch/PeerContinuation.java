package dev.mover.git.fetch;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.pack.write.PackPlan;
import dev.mover.git.pack.write.PackSelection;
import dev.mover.git.pack.write.PackWriter;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.wire.GitRequests;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ReadFallback;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Finishes a fetch on another member after damage has been found in this replica. Members merge
 * their packs independently, so the requests name objects and not byte ranges.
 */
final class PeerContinuation {
  private static final int BUFFER_BYTES = 64 << 10;

  private final ReadFallback fallback;

  PeerContinuation(ReadFallback fallback) {
    this.fallback = fallback;
  }

  /** Has a peer write the whole pack for {@code request}, of which no byte has been sent. */
  void copyPack(IOException damage, FetchRequest request, OutputStream output) throws IOException {
    ByteString.Output body = ByteString.newOutput();
    ReadHeader.newBuilder()
        .setOperation(ReadHeader.Operation.SEND_PACK)
        .build()
        .writeDelimitedTo(body);
    request.writeArguments(body);
    fallback.readFromPeer(damage, body.toByteString(), output);
  }

  /** Returns a source for the remaining entries of a pack that is partly sent. */
  PackWriter.EntryFallback createEntryFallback(boolean offsetDeltas) {
    return (damage, ids, output) ->
        fallback.readFromPeer(damage, encodeEntryRequest(ids, offsetDeltas), output);
  }

  /** Answers the request of a gateway, or of a peer's {@link #createEntryFallback}. */
  void serveEntries(
      boolean offsetDeltas, RequestLines request, ObjectReader reader, OutputStream response)
      throws IOException {
    byte[] rawIds = request.readRawIds();
    PackPlan plan =
        reader.runRestartable(
            () -> {
              try {
                return planEntries(rawIds, reader);
              } catch (WorkingMemory.ShortageException e) {
                response.flush(); // The request must not count as unanswered while it waits.
                throw e;
              }
            });
    reader.beginResponse();
    PackWriter writer = new PackWriter(reader, plan, offsetDeltas, _ -> false);
    OutputStream output = new BufferedOutputStream(response, BUFFER_BYTES);
    writer.writeEntries(output, createEntryFallback(offsetDeltas));
    output.flush();
  }

  private static PackPlan planEntries(byte[] rawIds, ObjectReader reader) throws IOException {
    PackSelection selection = new PackSelection(reader);
    for (int offset = 0; offset < rawIds.length; offset += Constants.OBJECT_ID_LENGTH) {
      ObjectId id = ObjectId.fromRaw(rawIds, offset);
      if (reader.findObject(id) == null) {
        // With intact indexes, a prune has dropped it, which is no damage of this replica.
        reader.verifyIndexes();
        throw new InvalidRequestException("object " + id.name() + " is not stored");
      }
      selection.addObject(id);
    }
    return selection.createPlan();
  }

  private static ByteString encodeEntryRequest(List<? extends ObjectId> ids, boolean offsetDeltas)
      throws IOException {
    ByteString.Output body = ByteString.newOutput();
    GitRequests.encodePackEntries(
            offsetDeltas,
            output -> {
              for (ObjectId id : ids) {
                id.copyRawTo(output);
              }
            })
        .writeTo(body);
    return body.toByteString();
  }
}
