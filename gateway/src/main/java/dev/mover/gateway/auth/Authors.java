package dev.mover.gateway.auth;

import dev.mover.git.proto.Author;
import java.util.function.BooleanSupplier;

/**
 * Describes an authenticated client to the storage node that decides its write.
 *
 * @param isUpgraded tells whether no node runs a release without reflogs. It must not block
 */
public record Authors(BooleanSupplier isUpgraded) {
  /** An upper bound on the encoded size of an author. */
  public static final int MAX_BYTES = Subjects.MAX_BYTES + 16;

  public Author createAuthor(Claims claims) {
    return Author.newBuilder()
        .setSubject(claims.formatSubject())
        .setIsAdmin(claims.isAdmin())
        .setStartsReflog(isUpgraded.getAsBoolean())
        .build();
  }
}
