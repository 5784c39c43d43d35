package dev.mover.gateway.smarthttp;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.nio.file.Path;
import java.util.List;

/** Creates spools, which use memory while their repository's share lasts and then the disk. */
public final class SpoolFactory {
  private final Path directory;
  private final MemoryBudget budget;
  private final SharedLimit diskBytes;

  public SpoolFactory(Path directory, MemoryBudget budget, long maxDiskBytes) {
    this.directory = directory;
    this.budget = budget;
    this.diskBytes = new SharedLimit(maxDiskBytes);
  }

  MemoryAccount getMemoryAccount(ResourceRoute repository) {
    return budget.getAccount(
        MemoryPool.HTTP_BODIES, repository.getRoute().getNamespace(), repository.getId());
  }

  /**
   * The disk is shared first by what {@code claims} cover, so that neither many tokens for one
   * repository nor one token for all repositories can fill it.
   */
  Spool createSpool(ResourceRoute repository, Claims claims) {
    List<String> ownerPath =
        claims.coversAllResources()
            ? List.of(claims.tokenId(), repository.getId())
            : List.of(repository.getId(), claims.tokenId());
    return new Spool(directory, getMemoryAccount(repository), diskBytes.createUsage(ownerPath));
  }
}
