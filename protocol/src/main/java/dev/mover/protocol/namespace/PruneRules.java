package dev.mover.protocol.namespace;

/**
 * The conditions under which a repository may drop objects. A repack is one write, whose change
 * lists all packs of the next version; a prune is a repack that leaves objects out. The Write guard
 * commits it only directly after the version that the leader decided it on.
 *
 * <p>Validation takes the presence of an object as proof of its whole history, and runs before the
 * decision. These rules keep that sound.
 */
public final class PruneRules {
  private PruneRules() {}

  /**
   * Returns whether packs that were built from {@code examinedVersion} still have all that the
   * repository needs.
   *
   * @param contentVersion the latest version that changed refs, objects or metadata, or a later one
   */
  public static boolean mayCommitRepack(long examinedVersion, long contentVersion) {
    return contentVersion <= examinedVersion;
  }

  /**
   * Returns whether the objects that a push found at {@code validatedVersion} are still there.
   * Otherwise it is validated again.
   *
   * @param pruneVersion the version of the latest prune, or 0
   */
  public static boolean mayCommitPush(long validatedVersion, long pruneVersion) {
    return validatedVersion >= pruneVersion;
  }

  /**
   * Returns whether a repair may take every object of another replica. Otherwise it may take only
   * those that the latest prune kept.
   */
  public static boolean mayCopyAllObjects(long sourcePruneVersion, long pruneVersion) {
    return sourcePruneVersion >= pruneVersion;
  }
}
