package dev.mover.gateway.smarthttp;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.File;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Creates spools, which use memory while their repository's share lasts and then the disk. */
public final class SpoolFactory {
  private static final String RESPONSES_OWNER = "responses";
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

  /**
   * A response that finds no space is streamed, but a push is refused. All responses together
   * therefore leave a quarter of {@link #maxDiskBytes}, or of a smaller disk, to requests.
   */
  ResponseSpool createResponseSpool(ResourceRoute repository, Claims claims, OutputStream client) {
    return new ResponseSpool(
        client,
        () -> {
          File disk = directory.toFile();
          long minFreeBytes = Math.min(maxDiskBytes, disk.getTotalSpace()) / 4;
          return new Spool(
              directory,
              getMemoryAccount(repository),
              diskBytes.createUsage(
                  Stream.concat(
                          Stream.of(RESPONSES_OWNER), createOwnerPath(repository, claims).stream())
                      .toList()),
              sizeBytes ->
                  sizeBytes <= maxDiskBytes - maxDiskBytes / 4
                      && disk.getUsableSpace() > minFreeBytes);
        },
        RESPONSE_BUFFER_BYTES,
        KEEPALIVE_INTERVAL);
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
