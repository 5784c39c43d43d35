package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.util.List;

/** An atomic push that also replaces HEAD, if that has the expected target. */
record PreparedImport(PreparedPush push, String expectedHeadTarget, String headTarget)
    implements RepositoryWrite {
  private static final ByteString HEAD_CONFLICT =
      PushOutcome.newBuilder()
          .addRejections(
              PushOutcome.Rejection.newBuilder()
                  .setReason(
                      "HEAD was changed concurrently, so nothing was imported; repeat the command"))
          .build()
          .toByteString();

  static RepositoryWrite combine(ImportHeader header, PreparedPush push)
      throws InvalidRequestException {
    if (!push.isAtomic() && push.getUpdateSize().updateCount() > 0) {
      throw new InvalidRequestException("the push of an import must be atomic");
    }
    if (header.getHeadTarget().isEmpty()) {
      return push;
    }
    String headTarget = header.getHeadTarget().toString(ISO_8859_1);
    String problem = RefNames.findProblem(headTarget);
    if (problem != null) {
      throw new InvalidRequestException("the target of HEAD is invalid: " + problem);
    }
    return new PreparedImport(
        push, header.getExpectedHeadTarget().toString(ISO_8859_1), headTarget);
  }

  @Override
  public Result decide(RefState current) throws IOException {
    return current.headTarget().equals(expectedHeadTarget)
        ? push.decideWithHead(current, headTarget)
        : new Result(new WriteDecision(ByteString.EMPTY, HEAD_CONFLICT), current);
  }

  @Override
  public int getMaxBodyBytes() {
    return push.getMaxBodyBytes();
  }

  @Override
  public List<Payload> getPayloads() {
    return push.getPayloads();
  }

  @Override
  public RefUpdateSize getUpdateSize() {
    return push.getUpdateSize();
  }

  @Override
  public void reportProgress() throws IOException {
    push.reportProgress();
  }
}
