package dev.mover.replication.apply;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.replication.proto.CommandBatch;
import java.io.IOException;
import java.util.List;

/** Encodes and decodes the commands of an entry. */
public final class Batches {

  private Batches() {}

  static ByteString encodeCommands(List<ByteString> commands) {
    return CommandBatch.newBuilder().addAllCommands(commands).build().toByteString();
  }

  /** The commands share the memory of {@code body}. */
  static List<ByteString> decodeCommands(ByteString body) throws IOException {
    CodedInputStream input = body.newCodedInput();
    input.enableAliasing(true);
    return CommandBatch.parseFrom(input).getCommandsList();
  }

  /** Asks for the payloads of every command, and returns whether all are present. */
  @CanIgnoreReturnValue
  public static boolean ensurePayloads(
      ReplicatedStateMachine<?> stateMachine, long index, ByteString body) throws IOException {
    boolean present = true;
    for (ByteString command : decodeCommands(body)) {
      present &= stateMachine.ensurePayloads(index, command);
    }
    return present;
  }
}
