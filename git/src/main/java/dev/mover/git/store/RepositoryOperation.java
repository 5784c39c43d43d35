package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefUpdate;
import dev.mover.protocol.Payload;
import java.io.IOException;
import java.util.List;

/** What a validated {@link RepositoryWrite} asks for. */
sealed interface RepositoryOperation
    permits PreparedPush,
        PreparedImport,
        PreparedHeadUpdate,
        PreparedLfsRemoval,
        PreparedLfsUpload,
        PreparedPolicyUpdate,
        PreparedReflogRestore {
  /**
   * A decision.
   *
   * @param change has no field if the operation changes nothing
   * @param outcome empty, or a {@link PushOutcome} with rejections
   * @param refState the state once {@code change} is applied, apart from its reflog and LFS index
   * @param updates the ref updates in {@code change}
   * @param warning empty, or a finding in the objects of an import
   */
  record Result(
      RepositoryChange change,
      ByteString outcome,
      RefState refState,
      List<RefUpdate> updates,
      String warning) {
    static Result ofChange(RepositoryChange.Builder change, RefState next) {
      return new Result(change.build(), ByteString.EMPTY, next, List.of(), "");
    }

    static Result ofNoChange(ByteString outcome, RefState current) {
      return new Result(RepositoryChange.getDefaultInstance(), outcome, current, List.of(), "");
    }

    static Result ofRejection(String reason, RefState current) {
      PushOutcome.Builder outcome = PushOutcome.newBuilder();
      outcome.addRejectionsBuilder().setReason(reason);
      return ofNoChange(outcome.build().toByteString(), current);
    }
  }

  /**
   * Decides the operation against {@code current}.
   *
   * @throws RetryableException if the operation must be prepared again
   */
  Result decide(RefState current) throws IOException;

  /** Returns an upper bound on the change's size, without HEAD and the reflog's record. */
  default int getMaxContentBytes() {
    return 0;
  }

  /** Returns false if the change refers to no object but those that it carries. */
  default boolean usesStoredObjects() {
    return true;
  }

  default List<Payload> getPayloads() {
    return List.of();
  }

  default RefUpdateSize getUpdateSize() {
    return RefUpdateSize.ZERO;
  }
}
