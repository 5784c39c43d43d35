package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.storage.spi.InvalidRequestException;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Points HEAD at a ref. It must exist, unless the request says otherwise or there is no branch. */
record PreparedHeadUpdate(String target, Author author) implements RepositoryOperation {
  static PreparedHeadUpdate parse(WriteHeader header, RefState state)
      throws InvalidRequestException {
    RefTable refs = state.selectVisible(header.getAuthor().getIsAdmin()).refs();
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
    return new PreparedHeadUpdate(target, header.getAuthor());
  }

  @Override
  public Result decide(RefState current) {
    String reason = findRefusal(current);
    RefState next = current.withHead(target, true);
    return reason == null
        ? Result.ofChange(
            RepositoryChange.newBuilder().setHead(RepositoryState.encodeHead(next)), next)
        : Result.ofRejection(reason, current);
  }

  /** Returns why the policy refuses the update, or null. */
  @Nullable String findRefusal(RefState current) {
    if (author.getSkipsPolicy()) {
      return null;
    }
    if (current.policy().isReadOnly()) {
      return PolicyCheck.READ_ONLY_REASON;
    }
    return !author.getIsAdmin() && current.policy().getHiddenRefs().matches(target)
        ? "the ref is hidden, so only an admin token can point HEAD at it"
        : null;
  }
}
