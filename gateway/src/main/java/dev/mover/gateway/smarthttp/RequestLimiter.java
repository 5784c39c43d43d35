package dev.mover.gateway.smarthttp;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ResourceRoute;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the git requests in progress. One repository may use a quarter of the limit, and one
 * namespace half of what the other namespaces leave. A hot repository or several unavailable
 * namespaces therefore leave capacity for the others. So does one token, which may use seven
 * eighths of what the other tokens leave.
 */
final class RequestLimiter {
  /**
   * The share of each limit that a request may fill. Under overload, an operation is refused at its
   * advertisement, where git displays the refusal, and those that have started finish.
   */
  enum Priority {
    NEW_FETCH(0.75),
    NEW_PUSH(0.875),
    STARTED_OPERATION(1);

    private final double share;

    Priority(double share) {
      this.share = share;
    }

    private int scaleLimit(int limit) {
      return (int) Math.ceil(limit * share);
    }
  }

  private final int maxCount;
  private final int maxCountPerRepository;
  private final AtomicInteger totalCount = new AtomicInteger();
  private final Multiset<String> namespaces = ConcurrentHashMultiset.create();
  private final Multiset<String> resourceIds = ConcurrentHashMultiset.create();
  private final Multiset<String> tokenIds = ConcurrentHashMultiset.create();

  RequestLimiter(int maxCount) {
    this.maxCount = maxCount;
    this.maxCountPerRepository = Math.max(1, maxCount / 4);
  }

  /** Takes a permit, which the caller releases, or throws without waiting. */
  void acquirePermit(ResourceRoute repository, String tokenId, Priority priority) throws HttpError {
    int repositoryCount = resourceIds.add(repository.getId(), 1) + 1;
    int namespaceCount = namespaces.add(repository.getRoute().getNamespace(), 1) + 1;
    int tokenCount = tokenIds.add(tokenId, 1) + 1;
    int count = totalCount.incrementAndGet();
    int otherNamespacesCount = count - namespaceCount;
    long tokenRemainder = (long) priority.scaleLimit(maxCount) - (count - tokenCount);
    if (namespaceCount > Math.ceilDiv(priority.scaleLimit(maxCount) - otherNamespacesCount, 2)
        || repositoryCount > priority.scaleLimit(maxCountPerRepository)
        || tokenCount > Math.ceilDiv(7 * tokenRemainder, 8)) {
      releasePermit(repository, tokenId);
      throw HttpError.unavailable(
          "too many requests in progress (the limit is %d, %d for one repository, for one namespace half of what the others leave, and for one token seven eighths), please retry"
              .formatted(maxCount, maxCountPerRepository));
    }
  }

  void releasePermit(ResourceRoute repository, String tokenId) {
    tokenIds.remove(tokenId);
    totalCount.decrementAndGet();
    namespaces.remove(repository.getRoute().getNamespace());
    resourceIds.remove(repository.getId());
  }
}
