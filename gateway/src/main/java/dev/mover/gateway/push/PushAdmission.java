package dev.mover.gateway.push;

import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Claims;
import dev.mover.git.proto.Author;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.ResourceRoute;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the write of a push, on any transport. It runs once, before the router has the push, so
 * the webhook delays no cutover and is not asked about a replay.
 */
public record PushAdmission(Authors authors, @Nullable PreReceiveWebhook webhook) {
  /**
   * Yields the author for the write's header, or fails with an {@link HttpError} for the user. Does
   * not block. The result is either complete, or completes on a virtual thread.
   */
  public CompletableFuture<Author> admitPushAsync(
      ResourceRoute repository, Claims claims, PushRequest push) {
    if (webhook == null) {
      return CompletableFuture.completedFuture(authors.createAuthor(claims));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return admitPush(repository, claims, push);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  /** Like {@link #admitPushAsync}, but blocks. An administrator's import is not a user's push. */
  public Author admitImport(ResourceRoute repository, Claims claims, PushRequest push)
      throws IOException {
    return claims.isAdmin() ? authors.createAuthor(claims) : admitPush(repository, claims, push);
  }

  private Author admitPush(ResourceRoute repository, Claims claims, PushRequest push)
      throws IOException {
    if (webhook != null && push.commandCount() > 0) {
      webhook.checkPush(repository, claims, push);
    }
    return authors.createAuthor(claims);
  }
}
