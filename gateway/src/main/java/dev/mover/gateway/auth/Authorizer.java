package dev.mover.gateway.auth;

import com.google.common.base.Ascii;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.util.Optional;

/**
 * Resolves names on behalf of a token. A token for one resource is resolved by its resource id, so
 * it learns nothing about other names and gives no access to a later owner of its name. A token for
 * a prefix covers the current names only, since storage refuses a request for a former name.
 */
public final class Authorizer {
  /** A call to storage for one resource. */
  @FunctionalInterface
  public interface ResourceCall<T> {
    T runCall(ResourceRoute resource) throws IOException;
  }

  private final Catalog catalog;

  public Authorizer(Catalog catalog) {
    this.catalog = catalog;
  }

  public static void checkScope(Claims claims, Scope required) throws HttpError {
    if (!claims.scope().includes(required)) {
      throw new HttpError(
          HttpError.Code.PERMISSION_DENIED,
          "the operation needs scope %s, but the token has scope %s"
              .formatted(required, claims.scope()));
    }
  }

  /** Returns the resource of {@code kind} named {@code name}, if {@code claims} cover it. */
  public ResourceRoute resolveName(Claims claims, ResourceKind kind, String name)
      throws IOException {
    Optional<ResourceRoute> found = findCovered(claims, name);
    if (claims.coversName(name) && found.isPresent() && found.get().getSpec().getKind() != kind) {
      found = catalog.refreshByName(name); // The cache may hold a former owner of the name.
    }
    return requireKind(found, claims, kind, name);
  }

  private static ResourceRoute requireKind(
      Optional<ResourceRoute> found, Claims claims, ResourceKind kind, String name)
      throws HttpError {
    return found
        .filter(resource -> resource.getSpec().getKind() == kind)
        .orElseThrow(
            () ->
                HttpError.notFound(
                    "%s '%s' does not exist%s"
                        .formatted(
                            Ascii.toLowerCase(kind.name()),
                            name,
                            claims.coversName(name) ? "" : ", or the token does not cover it")));
  }

  /** Like {@link #resolveName} for the name of {@code cached}, but asks the directory. */
  public ResourceRoute resolveCurrentName(Claims claims, ResourceRoute cached) throws IOException {
    ResourceKind kind = cached.getSpec().getKind();
    return requireKind(catalog.refreshByName(cached.getName()), claims, kind, cached.getName());
  }

  /** Storage refuses a former owner of the name, which the cache may still hold. */
  public <T> T callByName(Claims claims, ResourceKind kind, String name, ResourceCall<T> call)
      throws IOException {
    ResourceRoute cached = resolveName(claims, kind, name);
    try {
      return call.runCall(cached);
    } catch (AccessException e) {
      if (!mayHaveStaleName(claims, e) || !isNameReassigned(cached)) {
        throw e;
      }
      return call.runCall(resolveName(claims, kind, name));
    }
  }

  /** Returns what {@link #resolveName} would, or empty if that would block or throw. */
  public Optional<ResourceRoute> resolveCachedName(Claims claims, ResourceKind kind, String name) {
    return catalog
        .findCachedByName(name)
        .filter(
            resource ->
                resource.getSpec().getKind() == kind
                    && Ascii.equalsIgnoreCase(resource.getName(), name)
                    && (claims.coversName(name) || claims.resourceId().equals(resource.getId())));
  }

  /** Returns whether {@code refusal} may come from a former owner of the requested name. */
  public static boolean mayHaveStaleName(Claims claims, AccessException refusal) {
    return refusal.getReason() == FailureReason.NOT_FOUND && claims.coversNames();
  }

  /** Returns whether the directory has given the name of {@code cached} to another resource. */
  public boolean isNameReassigned(ResourceRoute cached) throws IOException {
    return catalog
        .refreshByName(cached.getName())
        .filter(current -> !current.getId().equals(cached.getId()))
        .isPresent();
  }

  /**
   * Returns {@code refusal}, or a retryable one unless the directory confirms that it comes from
   * the current owner of the name of {@code cached}. Blocks if {@link #mayHaveStaleName}.
   */
  public AccessException confirmRefusal(
      Claims claims, ResourceRoute cached, AccessException refusal) {
    if (!mayHaveStaleName(claims, refusal)) {
      return refusal;
    }
    try {
      return isNameReassigned(cached)
          ? new AccessException(
              FailureReason.UNAVAILABLE,
              "another resource has taken the name " + cached.getName() + "; please retry")
          : refusal;
    } catch (IOException e) {
      return new AccessException(
          FailureReason.UNAVAILABLE,
          "the last known owner of the name %s is deleted, closed or renamed, and the directory is unavailable; please retry"
              .formatted(cached.getName()));
    }
  }

  private Optional<ResourceRoute> findCovered(Claims claims, String name) throws IOException {
    if (!claims.coversNames()) {
      Optional<ResourceRoute> cached = catalog.findById(claims.resourceId());
      if (cached.isEmpty() || Ascii.equalsIgnoreCase(cached.get().getName(), name)) {
        return cached;
      }
      // The cache may lack a rename.
      return catalog
          .refreshByName(name)
          .filter(resource -> resource.getId().equals(claims.resourceId()));
    }
    return !claims.coversName(name) || ResourceNames.findViolation(name).isPresent()
        ? Optional.empty()
        : catalog.findByName(name);
  }
}
