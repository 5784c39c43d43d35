package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.PieceHeader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The answer to a piece's request.
 *
 * @param version no part of {@code bytes} is from a later version of the copy
 */
record PieceContent(ByteString bytes, long version) {
  /** Larger arrays would each take a whole region of a small heap. */
  private static final int BLOCK_BYTES = 128 << 10;

  @FunctionalInterface
  interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  static ByteString collectBytes(Producer producer) throws IOException {
    ByteString.Output output = ByteString.newOutput(BLOCK_BYTES);
    producer.writeTo(output);
    return output.toByteString();
  }

  /** Reads the whole response of {@code call}, and closes it. */
  static PieceContent receive(RpcCall<PieceHeader> call) throws IOException {
    try (call) {
      long version = call.awaitResponse().getVersion();
      InputStream body = call.getResponseBody();
      ByteString bytes = ByteString.EMPTY;
      for (int length = BLOCK_BYTES; length == BLOCK_BYTES; ) {
        byte[] block = new byte[BLOCK_BYTES];
        length = body.readNBytes(block, 0, BLOCK_BYTES);
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(block, 0, length));
      }
      return new PieceContent(bytes, version);
    }
  }

  /** See {@link BackgroundScheduler#paceOutput} for {@code priority}. */
  void send(RpcExchange<PieceHeader> exchange, long priority) throws IOException {
    exchange.respond(PieceHeader.newBuilder().setVersion(version).build());
    bytes
        .newInput()
        .transferTo(BackgroundScheduler.PROCESS.paceOutput(exchange.getResponseBody(), priority));
  }
}
