package dev.mover.git.store;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Policy;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefPatterns;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RepositoryPolicy;
import dev.mover.storage.spi.InvalidRequestException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Changes some of the policy's rules, so that concurrent updates do not undo each other. */
record PreparedPolicyUpdate(PolicyUpdate update) implements RepositoryOperation {
  /** Every flush writes the policy. */
  private static final int MAX_PATTERN_COUNT = 64;

  private static final int MAX_POLICY_BYTES = 17 << 10;

  static PreparedPolicyUpdate parse(PolicyUpdate update) throws InvalidRequestException {
    for (String pattern :
        Iterables.concat(update.getProtectedPatternsList(), update.getHiddenPatternsList())) {
      String problem = RefPatterns.findProblem(pattern);
      if (problem != null) {
        throw new InvalidRequestException(
            "pattern '%s' is invalid: %s".formatted(Ascii.truncate(pattern, 200, "..."), problem));
      }
    }
    return new PreparedPolicyUpdate(update);
  }

  @Override
  public int getMaxContentBytes() {
    return MAX_POLICY_BYTES;
  }

  @Override
  public Result decide(RefState current) {
    Policy base =
        update.getClearsPolicy() ? Policy.getDefaultInstance() : current.policy().toMessage();
    Policy next =
        Policy.newBuilder()
            .addAllProtectedPatterns(
                updatePatterns(
                    base.getProtectedPatternsList(),
                    update.getUnprotectedPatternsList(),
                    update.getProtectedPatternsList()))
            .addAllHiddenPatterns(
                updatePatterns(
                    base.getHiddenPatternsList(),
                    update.getUnhiddenPatternsList(),
                    update.getHiddenPatternsList()))
            .setMaxBlobBytes(
                update.hasMaxBlobBytes() ? update.getMaxBlobBytes() : base.getMaxBlobBytes())
            .setIsReadOnly(update.hasIsReadOnly() ? update.getIsReadOnly() : base.getIsReadOnly())
            .build();
    if (next.getProtectedPatternsCount() + next.getHiddenPatternsCount() > MAX_PATTERN_COUNT) {
      return Result.ofRejection(
          "the policy would have more than " + MAX_PATTERN_COUNT + " patterns", current);
    }
    ByteString encoded = next.toByteString();
    return encoded.equals(current.policy().toBytes())
        ? Result.ofNoChange(ByteString.EMPTY, current)
        : Result.ofChange(
            RepositoryChange.newBuilder().setPolicy(encoded),
            current.withPolicy(RepositoryPolicy.fromBytes(encoded)));
  }

  private static Set<String> updatePatterns(
      List<String> current, List<String> removed, List<String> added) {
    Set<String> patterns = new LinkedHashSet<>(current);
    removed.forEach(patterns::remove);
    patterns.addAll(added);
    return patterns;
  }
}
