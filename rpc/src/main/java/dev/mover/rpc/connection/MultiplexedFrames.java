package dev.mover.rpc.connection;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.mover.rpc.MultiplexedResponse;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of a multiplexed connection. Numbers are varints; other fields have a length prefix.
 *
 * <pre>
 * CALL:  prefix, method name, request, body       An empty method name is a ping
 * REPLY: prefix, COMPLETE, response, body
 *      | prefix, NEEDS_STREAM, response, empty
 *      | prefix, FAILED, status, message, leader address
 * </pre>
 */
public final class MultiplexedFrames {
  public static final String PING_METHOD = "";

  private static final int COMPLETE = 0;
  private static final int NEEDS_STREAM = 1;
  private static final int FAILED = 2;
  private static final int NO_RESULT = -1;

  /**
   * {@code receivedBytes} is the total size of the CALL or REPLY frames that the sender has read.
   */
  public record Prefix(long callId, long receivedBytes) {}

  public record Call(Prefix prefix, String methodName, ByteString request, ByteString body) {}

  private MultiplexedFrames() {}

  public static byte[] encodeCall(
      Prefix prefix, String methodName, ByteString request, ByteString body) {
    return encodeFrame(
        FrameType.CALL, prefix, NO_RESULT, ByteString.copyFromUtf8(methodName), request, body);
  }

  public static byte[] encodeResponse(
      Prefix prefix, MessageLite response, @Nullable ByteString body) {
    return body == null
        ? encodeFrame(
            FrameType.REPLY, prefix, NEEDS_STREAM, response.toByteString(), ByteString.EMPTY)
        : encodeFrame(FrameType.REPLY, prefix, COMPLETE, response.toByteString(), body);
  }

  public static byte[] encodeFailure(Prefix prefix, RpcException error) {
    return encodeFrame(
        FrameType.REPLY,
        prefix,
        FAILED,
        Arrays.stream(error.toWireFields())
            .map(ByteString::copyFromUtf8)
            .toArray(ByteString[]::new));
  }

  public static Prefix decodePrefix(CodedInputStream payload) throws IOException {
    return new Prefix(payload.readUInt64(), payload.readUInt64());
  }

  public static Call decodeCall(CodedInputStream payload) throws IOException {
    return new Call(
        decodePrefix(payload), payload.readString(), payload.readBytes(), payload.readBytes());
  }

  /** Decodes a REPLY after its prefix, and throws the {@link RpcException} of a failed call. */
  public static <R> MultiplexedResponse<R> decodeResult(CodedInputStream payload, Parser<R> parser)
      throws IOException {
    int resultCode = payload.readUInt32();
    if (resultCode == FAILED) {
      throw RpcException.decodeFields(payload);
    }
    if (resultCode != COMPLETE && resultCode != NEEDS_STREAM) {
      throw new ProtocolException("unknown result code " + resultCode);
    }
    return new MultiplexedResponse<>(
        parser.parseFrom(payload.readByteArray()),
        resultCode == COMPLETE ? payload.readBytes() : null);
  }

  private static byte[] encodeFrame(
      FrameType type, Prefix prefix, int resultCode, ByteString... fields) {
    int payloadBytes =
        CodedOutputStream.computeUInt64SizeNoTag(prefix.callId())
            + CodedOutputStream.computeUInt64SizeNoTag(prefix.receivedBytes())
            + (resultCode == NO_RESULT ? 0 : 1);
    for (ByteString field : fields) {
      payloadBytes += CodedOutputStream.computeBytesSizeNoTag(field);
    }
    byte[] frame = new byte[FrameFormat.HEADER_BYTES + payloadBytes];
    CodedOutputStream encoder =
        CodedOutputStream.newInstance(frame, FrameFormat.HEADER_BYTES, payloadBytes);
    try {
      encoder.writeUInt64NoTag(prefix.callId());
      encoder.writeUInt64NoTag(prefix.receivedBytes());
      if (resultCode != NO_RESULT) {
        encoder.writeUInt32NoTag(resultCode);
      }
      for (ByteString field : fields) {
        encoder.writeBytesNoTag(field);
      }
    } catch (IOException e) {
      throw new IllegalStateException(
          "the payload exceeds its computed size of " + payloadBytes, e);
    }
    FrameFormat.writeHeader(frame, 0, type, payloadBytes);
    return frame;
  }
}
