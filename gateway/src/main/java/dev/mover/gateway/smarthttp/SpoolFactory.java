package dev.mover.gateway.smarthttp;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ticker;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.volume.nbd.UploadSpool;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates spools, which use memory while their repository's share lasts and then the disk. */
public final class SpoolFactory implements UploadSpool {
  private static final Logger logger = LoggerFactory.getLogger(SpoolFactory.class);
  private static final String OPTIONAL_OWNER = "optional";

  /** A larger response is on the disk. */
  private static final int MAX_RESPONSE_MEMORY_BYTES = 16 << 20;

  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final long maxDiskBytes;
  private final MemoryBudget budget;
  private final SharedLimit diskBytes;
  private final LongSupplier usableBytes;
  private final ResponseCache responseCache = new ResponseCache(Ticker.systemTicker());
  private final AtomicLong uploadBytes = new AtomicLong();

  public SpoolFactory(Path directory, MemoryBudget budget, long maxDiskBytes) {
    this(directory, budget, maxDiskBytes, directory.toFile()::getUsableSpace);
  }

  @VisibleForTesting
  SpoolFactory(Path directory, MemoryBudget budget, long maxDiskBytes, LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
    this.directory = directory;
    this.maxDiskBytes = maxDiskBytes;
    this.budget = budget;
    this.diskBytes = new SharedLimit(maxDiskBytes, responseCache::evictFromDisk);
  }

  MemoryAccount getMemoryAccount(ResourceRoute repository) {
    return budget.getAccount(
        MemoryPool.HTTP_BODIES, repository.getRoute().getNamespace(), repository.getId());
  }

  Spool createSpool(ResourceRoute repository, Claims claims) {
    return new Spool(
        directory,
        getMemoryAccount(repository),
        diskBytes.createUsage(createOwnerPath(repository, claims)),
        _ -> true);
  }

  ResponseSpool createResponseSpool(
      ResourceRoute repository, Claims claims, boolean isRefListing, OutputStream client) {
    return new ResponseSpool(
        client,
        () -> new ResponseBuffer(new ResponseSpace(repository, claims), ResponseBuffer.BLOCK_BYTES),
        isRefListing,
        KEEPALIVE_INTERVAL);
  }

  /** Returns empty if the limit or the free space already excludes the announced size. */
  Optional<GrowingPack> tryCreateGrowingPack(
      ResourceRoute repository, Claims claims, PackAnnouncement announcement) {
    long sizeBytes = announcement.getStoredBytes();
    return isWithinOptionalLimit(sizeBytes) && freeDiskForResponses(getMinFreeBytes() + sizeBytes)
        ? Optional.of(
            new GrowingPack(
                announcement, () -> new ResponseSpace(repository, claims), KEEPALIVE_INTERVAL))
        : Optional.empty();
  }

  ResponseCache getResponseCache() {
    return responseCache;
  }

  /** Drops the cached responses that have expired, or whose space something else needs. */
  public void trimResponseCache() {
    responseCache.evictExpired();
    while (budget.isOverLimit(MemoryPool.GIT_RESPONSES) && responseCache.evictFromMemory()) {}
    while (responseCache.getDiskBytes() > maxDiskBytes / 4 && responseCache.evictFromDisk()) {}
    var _ = freeDiskForResponses(getMinFreeBytes());
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public Usage createUploadUsage(String resourceId) {
    SharedLimit.Usage usage = createOptionalUsage(List.of(resourceId));
    return new Usage() {
      private long sizeBytes;

      @Override
      public boolean tryAddBytes(int byteCount) {
        if (!isWithinOptionalLimit(sizeBytes + byteCount)
            || !hasFreeSpaceForUpload(byteCount)
            || !usage.tryAdd(byteCount)) {
          logger.warn(
              "a slow NBD write to {} stays in memory: the spool has no space for {} more bytes",
              resourceId,
              byteCount);
          return false;
        }
        sizeBytes += byteCount;
        uploadBytes.addAndGet(byteCount);
        return true;
      }

      @Override
      public void close() {
        usage.close();
        uploadBytes.addAndGet(-sizeBytes);
        sizeBytes = 0;
      }
    };
  }

  /**
   * Without space, a response is streamed and an NBD upload stays in memory, but a push is refused.
   * The first two together therefore leave a quarter of {@link #maxDiskBytes} to git requests.
   */
  private SharedLimit.Usage createOptionalUsage(List<String> ownerPath) {
    return diskBytes.createUsage(
        Stream.concat(Stream.of(OPTIONAL_OWNER), ownerPath.stream()).toList());
  }

  /** Tests the total size of one {@linkplain #createOptionalUsage optional usage}. */
  private boolean isWithinOptionalLimit(long sizeBytes) {
    return sizeBytes <= maxDiskBytes - maxDiskBytes / 4;
  }

  /** Responses leave a quarter of {@link #maxDiskBytes}, or of a smaller disk, free. */
  private LongPredicate createResponseSizeCheck() {
    long minFreeBytes = getMinFreeBytes();
    return sizeBytes -> isWithinOptionalLimit(sizeBytes) && freeDiskForResponses(minFreeBytes);
  }

  private long getMinFreeBytes() {
    return Math.min(maxDiskBytes, directory.toFile().getTotalSpace()) / 4;
  }

  /** Evicts cached responses until more than {@code minFreeBytes} are free, or returns false. */
  private boolean freeDiskForResponses(long minFreeBytes) {
    while (usableBytes.getAsLong() <= minFreeBytes) {
      if (!responseCache.evictFromDisk()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Unlike a streamed response, an upload in memory delays other volumes. Uploads therefore leave
   * only a quarter of the space that would be free without them.
   */
  private boolean hasFreeSpaceForUpload(int byteCount) {
    long freeBytes = usableBytes.getAsLong();
    return freeBytes - byteCount >= Math.min(maxDiskBytes, freeBytes + uploadBytes.get()) / 4;
  }

  /**
   * The disk is shared first by what {@code claims} cover, so that neither many tokens for one
   * repository nor one token for all repositories can fill it.
   */
  private static List<String> createOwnerPath(ResourceRoute repository, Claims claims) {
    return claims.coversNames()
        ? List.of(claims.tokenId(), repository.getId())
        : List.of(repository.getId(), claims.tokenId());
  }

  private final class ResponseSpace implements ResponseBuffer.Space {
    private final ResourceRoute repository;
    private final Claims claims;
    private @Nullable MemoryReservation memory;

    ResponseSpace(ResourceRoute repository, Claims claims) {
      this.repository = repository;
      this.claims = claims;
    }

    @Override
    public boolean tryReserveMemory(long sizeBytes) {
      if (sizeBytes > MAX_RESPONSE_MEMORY_BYTES) {
        return false;
      }
      while (!tryResizeMemory(sizeBytes)) {
        if (!responseCache.evictFromMemory()) {
          return false;
        }
      }
      return true;
    }

    @Override
    public @Nullable MemoryReservation tryReserveReadBuffer(int sizeBytes) {
      MemoryReservation buffer;
      do {
        buffer = getResponseAccount().tryReserve(sizeBytes);
      } while (buffer == null && responseCache.evictFromMemory());
      return buffer;
    }

    @Override
    public Spool createSpool() {
      return new Spool(
          directory,
          getMemoryAccount(repository),
          createOptionalUsage(createOwnerPath(repository, claims)),
          createResponseSizeCheck());
    }

    private MemoryAccount getResponseAccount() {
      return budget.getAccount(MemoryPool.GIT_RESPONSES, repository.getId());
    }

    private boolean tryResizeMemory(long sizeBytes) {
      if (memory != null) {
        return memory.tryResize(sizeBytes);
      }
      memory = getResponseAccount().tryReserve(sizeBytes);
      return memory != null;
    }
  }
}
