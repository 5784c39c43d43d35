package dev.mover.gateway.api.request;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.runtime.memory.MemoryAccount;

/**
 * An authenticated request to one route.
 *
 * @param pathVariable the segment that matched the route's {variable}, or ""
 * @param serverName the host name under which the client reached this gateway
 * @param responseMemory the account for a large response while it is built or sent
 */
public record ApiRequest(
    Claims claims,
    String pathVariable,
    Parameters parameters,
    String serverName,
    MemoryAccount responseMemory) {
  private static final int MAX_PAGE_SIZE = 10_000;

  /** Starts a command that the audit log attributes to this request's token. */
  public DirectoryCommand.Builder createCommand() {
    return DirectoryCommand.newBuilder().setActor(claims.tokenId());
  }

  /** Starts a query for the page that the "limit" and "cursor" parameters select. */
  public DirectoryQuery.Builder createPageQuery() throws HttpError {
    return DirectoryQuery.newBuilder()
        .setLimit((int) parameters.getLongOrDefault("limit", 1, MAX_PAGE_SIZE, 0))
        .setCursor(parameters.getStringOrEmpty("cursor"));
  }
}
