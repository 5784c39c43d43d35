package dev.mover.gateway.smarthttp;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.volume.nbd.UploadSpool;
import java.io.File;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Creates spools, which use memory while their repository's share lasts and then the disk. */
public final class SpoolFactory implements UploadSpool {
  private static final String OPTIONAL_OWNER = "optional";
  private static final int RESPONSE_BUFFER_BYTES = 32 << 10;
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final long maxDiskBytes;
  private final MemoryBudget budget;
  private final SharedLimit diskBytes;

  public SpoolFactory(Path directory, MemoryBudget budget, long maxDiskBytes) {
    this.directory = directory;
    this.maxDiskBytes = maxDiskBytes;
    this.budget = budget;
    this.diskBytes = new SharedLimit(maxDiskBytes);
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

  ResponseSpool createResponseSpool(ResourceRoute repository, Claims claims, OutputStream client) {
    return new ResponseSpool(
        client,
        () ->
            new Spool(
                directory,
                getMemoryAccount(repository),
                createOptionalUsage(createOwnerPath(repository, claims)),
                createOptionalSizeCheck()),
        RESPONSE_BUFFER_BYTES,
        KEEPALIVE_INTERVAL);
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public Usage createUploadUsage(String resourceId) {
    SharedLimit.Usage usage = createOptionalUsage(List.of(resourceId));
    LongPredicate sizeCheck = createOptionalSizeCheck();
    return new Usage() {
      private long sizeBytes;

      @Override
      public boolean tryAddBytes(int byteCount) {
        if (!sizeCheck.test(sizeBytes + byteCount) || !usage.tryAdd(byteCount)) {
          return false;
        }
        sizeBytes += byteCount;
        return true;
      }

      @Override
      public void close() {
        usage.close();
      }
    };
  }

  /**
   * Without space, a response is streamed and an NBD upload stays in memory, but a push is refused.
   * The first two together therefore leave a quarter of {@link #maxDiskBytes}, or of a smaller
   * disk, to git requests.
   */
  private SharedLimit.Usage createOptionalUsage(List<String> ownerPath) {
    return diskBytes.createUsage(
        Stream.concat(Stream.of(OPTIONAL_OWNER), ownerPath.stream()).toList());
  }

  /** Tests the total size of one {@linkplain #createOptionalUsage optional usage}. */
  private LongPredicate createOptionalSizeCheck() {
    File disk = directory.toFile();
    long minFreeBytes = Math.min(maxDiskBytes, disk.getTotalSpace()) / 4;
    return sizeBytes ->
        sizeBytes <= maxDiskBytes - maxDiskBytes / 4 && disk.getUsableSpace() > minFreeBytes;
  }

  /**
   * The disk is shared first by what {@code claims} cover, so that neither many tokens for one
   * repository nor one token for all repositories can fill it.
   */
  private static List<String> createOwnerPath(ResourceRoute repository, Claims claims) {
    return claims.coversAllResources()
        ? List.of(claims.tokenId(), repository.getId())
        : List.of(repository.getId(), claims.tokenId());
  }
}
