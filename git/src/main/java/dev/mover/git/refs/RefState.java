package dev.mover.git.refs;

import dev.mover.protocol.Digest;

/**
 * A repository's versioned state, apart from its objects.
 *
 * @param headExplicit HEAD was set by an operator, so pushes no longer choose it
 */
public record RefState(
    RefTable refs,
    String headTarget,
    boolean headExplicit,
    RepositoryPolicy policy,
    Reflog reflog,
    LfsIndex lfsIndex) {
  public static final RefState EMPTY =
      new RefState(
          RefTable.EMPTY,
          RefNames.DEFAULT_BRANCH,
          false,
          RepositoryPolicy.EMPTY,
          Reflog.EMPTY,
          LfsIndex.EMPTY);

  public RefState withRefs(RefTable newRefs) {
    return new RefState(newRefs, headTarget, headExplicit, policy, reflog, lfsIndex);
  }

  public RefState withHead(String target, boolean explicit) {
    return new RefState(refs, target, explicit, policy, reflog, lfsIndex);
  }

  public RefState withPolicy(RepositoryPolicy newPolicy) {
    return new RefState(refs, headTarget, headExplicit, newPolicy, reflog, lfsIndex);
  }

  public RefState withReflog(Reflog newReflog) {
    return new RefState(refs, headTarget, headExplicit, policy, newReflog, lfsIndex);
  }

  public RefState withLfsIndex(LfsIndex newIndex) {
    return new RefState(refs, headTarget, headExplicit, policy, reflog, newIndex);
  }

  /** Returns the state that a client sees. It serves only reads. */
  public RefState selectVisible(boolean showsHiddenRefs) {
    return showsHiddenRefs || policy.getHiddenRefs().isEmpty()
        ? this
        : withRefs(refs.withoutRefs(policy.getHiddenRefs()));
  }

  /** Returns the part of the digest that covers the policy, the reflog and the LFS index. */
  public Digest getMetadataDigest() {
    return policy.getDigest().plus(reflog.getDigest()).plus(lfsIndex.getDigest());
  }
}
