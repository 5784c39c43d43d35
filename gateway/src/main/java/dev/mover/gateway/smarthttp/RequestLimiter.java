package dev.mover.gateway.smarthttp;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ResourceRoute;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the git requests in progress. One repository may use a quarter of the limit and one
 * namespace half, so a hot repository or an unavailable namespace leaves capacity for the others.
 *
 * <p>An advertisement, which starts every git operation, is refused at three quarters of each
 * limit. Under overload, the operations that have started therefore finish, and git displays the
 * refusal.
 */
final class RequestLimiter {
  private final int maxCount;
  private final int maxCountPerNamespace;
  private final int maxCountPerRepository;
  private final AtomicInteger totalCount = new AtomicInteger();
  private final Multiset<String> namespaces = ConcurrentHashMultiset.create();
  private final Multiset<String> resourceIds = ConcurrentHashMultiset.create();

  RequestLimiter(int maxCount) {
    this.maxCount = maxCount;
    this.maxCountPerNamespace = Math.max(1, maxCount / 2);
    this.maxCountPerRepository = Math.max(1, maxCount / 4);
  }

  /** Takes a permit, which the caller releases, or throws without waiting. */
  void acquirePermit(ResourceRoute repository, GitPath.Endpoint endpoint) throws HttpError {
    int repositoryCount = resourceIds.add(repository.getId(), 1) + 1;
    int namespaceCount = namespaces.add(repository.getRoute().getNamespace(), 1) + 1;
    if (totalCount.incrementAndGet() > computeLimit(maxCount, endpoint)
        || namespaceCount > computeLimit(maxCountPerNamespace, endpoint)
        || repositoryCount > computeLimit(maxCountPerRepository, endpoint)) {
      releasePermit(repository);
      throw HttpError.unavailable(
          "too many requests in progress (the limit is %d, %d for one namespace and %d for one repository), please retry"
              .formatted(maxCount, maxCountPerNamespace, maxCountPerRepository));
    }
  }

  void releasePermit(ResourceRoute repository) {
    totalCount.decrementAndGet();
    namespaces.remove(repository.getRoute().getNamespace());
    resourceIds.remove(repository.getId());
  }

  private static int computeLimit(int limit, GitPath.Endpoint endpoint) {
    return endpoint == GitPath.Endpoint.ADVERTISEMENT ? limit - limit / 4 : limit;
  }
}
