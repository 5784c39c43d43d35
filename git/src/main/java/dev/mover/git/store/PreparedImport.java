package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.util.List;

/** An atomic push that also replaces HEAD, if that has the expected target. */
record PreparedImport(PreparedPush push, String expectedHeadTarget, PreparedHeadUpdate head)
    implements RepositoryOperation {
  static RepositoryOperation combine(WriteHeader header, PreparedPush push)
      throws InvalidRequestException {
    if (!push.isAtomic() && push.getUpdateSize().updateCount() > 0) {
      throw new InvalidRequestException("the push of an import must be atomic");
    }
    ImportHeader heads = header.getImportPush();
    if (heads.getHeadTarget().isEmpty()) {
      return push;
    }
    String headTarget = heads.getHeadTarget().toString(ISO_8859_1);
    String problem = RefNames.findProblem(headTarget);
    if (problem != null) {
      throw new InvalidRequestException("the target of HEAD is invalid: " + problem);
    }
    return new PreparedImport(
        push,
        heads.getExpectedHeadTarget().toString(ISO_8859_1),
        new PreparedHeadUpdate(headTarget, header.getAuthor()));
  }

  @Override
  public Result decide(RefState current) throws IOException {
    String reason =
        current.headTarget().equals(expectedHeadTarget)
            ? head.findRefusal(current)
            : "HEAD was changed concurrently, so nothing was imported; repeat the command";
    return reason == null
        ? push.decideWithHead(current, head.target())
        : Result.ofRejection(reason, current);
  }

  @Override
  public int getMaxContentBytes() {
    return push.getMaxContentBytes();
  }

  @Override
  public List<Payload> getPayloads() {
    return push.getPayloads();
  }

  @Override
  public RefUpdateSize getUpdateSize() {
    return push.getUpdateSize();
  }
}
