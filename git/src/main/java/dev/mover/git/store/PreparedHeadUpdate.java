package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.wire.ImportRequest;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.WriteDecision;
import java.util.List;
import org.eclipse.jgit.lib.Constants;

/** Points HEAD at a ref. It must exist, unless the request says otherwise or there is no branch. */
record PreparedHeadUpdate(String target) implements RepositoryWrite {
  static PreparedHeadUpdate parse(WriteHeader header, RefTable refs)
      throws InvalidRequestException {
    ByteString encodedTarget = header.getHeadTarget();
    String target = encodedTarget.toString(ISO_8859_1);
    String problem = RefNames.findProblem(target);
    if (problem == null
        && !header.getAllowUnbornHead()
        && refs.findRef(target) == null
        && !refs.selectPrefix(Constants.R_HEADS).isEmpty()) {
      problem = "the ref does not exist; push it first, or use --force to leave HEAD unborn";
    }
    if (problem != null) {
      String name = Ascii.truncate(encodedTarget.toStringUtf8(), 200, "...");
      throw new InvalidRequestException("cannot point HEAD at '" + name + "': " + problem);
    }
    return new PreparedHeadUpdate(target);
  }

  @Override
  public int getMaxBodyBytes() {
    return MAX_OVERHEAD_BYTES;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.of();
  }

  @Override
  public Result decide(RefState current) {
    RefState next = current.withHead(target, true);
    RepositoryChange change =
        RepositoryChange.newBuilder()
            .setFormatVersion(RepositoryState.FORMAT_VERSION)
            .setHead(RepositoryState.encodeHead(next))
            .build();
    return new Result(
        new WriteDecision(
            ConnectivityProof.encodeValidatedChange(change),
            ByteString.EMPTY,
            listChangedRefHashes(current, next)),
        next);
  }

  /** Returns the hash of HEAD if its target differs. */
  static List<Long> listChangedRefHashes(RefState current, RefState next) {
    return current.headTarget().equals(next.headTarget())
        ? List.of()
        : List.of(ImportRequest.hashRefName(Constants.HEAD));
  }
}
