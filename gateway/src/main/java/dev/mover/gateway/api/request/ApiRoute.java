package dev.mover.gateway.api.request;

import com.google.common.base.Splitter;
import dev.mover.gateway.auth.Scope;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * One route of the API. By default it needs an admin token for all resources.
 *
 * @param path relative to /api/v1, with at most one {variable} segment
 * @param fieldNames the query parameters of a GET, or the body fields of a POST
 * @param isPerResource a token for one resource is accepted; the handler resolves the name with
 *     {@link Authorizer}
 */
public record ApiRoute(
    String method,
    String path,
    List<String> fieldNames,
    Scope scope,
    boolean isPerResource,
    Handler handler) {
  /** Returns the value to serialize as the response. */
  @FunctionalInterface
  public interface Handler {
    Object handleRequest(ApiRequest request) throws IOException;
  }

  public static ApiRoute forGet(String path, Handler handler, String... fieldNames) {
    return new ApiRoute("GET", path, List.of(fieldNames), Scope.ADMIN, false, handler);
  }

  public static ApiRoute forPost(String path, Handler handler, String... fieldNames) {
    return new ApiRoute("POST", path, List.of(fieldNames), Scope.ADMIN, false, handler);
  }

  public ApiRoute withResourceScope(Scope resourceScope) {
    return new ApiRoute(method, path, fieldNames, resourceScope, true, handler);
  }

  /** Returns whether the route only reads. The feed is the one such POST. */
  public boolean isQuery() {
    return method.equals("GET") || (scope == Scope.READ && !isPerResource);
  }

  /** Returns the value of the path variable ("" if there is none) if {@code segments} match. */
  public Optional<String> matchPath(List<String> segments) {
    List<String> pattern = Splitter.on('/').splitToList(path);
    if (pattern.size() != segments.size()) {
      return Optional.empty();
    }
    String variable = "";
    for (int index = 0; index < pattern.size(); index++) {
      if (pattern.get(index).startsWith("{") && !segments.get(index).isEmpty()) {
        variable = segments.get(index);
      } else if (!pattern.get(index).equals(segments.get(index))) {
        return Optional.empty();
      }
    }
    return Optional.of(variable);
  }
}
