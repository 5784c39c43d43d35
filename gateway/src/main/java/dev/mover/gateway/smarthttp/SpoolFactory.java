package dev.mover.gateway.smarthttp;

import java.nio.file.Path;

/** Creates spools that share one memory limit and one disk limit. */
public final class SpoolFactory {
  private final Path directory;
  private final ByteBudget memory;
  private final ByteBudget disk;

  public SpoolFactory(Path directory, long maxMemoryBytes, long maxDiskBytes) {
    this.directory = directory;
    this.memory = new ByteBudget(maxMemoryBytes);
    this.disk = new ByteBudget(maxDiskBytes);
  }

  ByteBudget.Reservation openMemoryReservation() {
    return memory.openReservation();
  }

  Spool createSpool() {
    return new Spool(directory, memory.openReservation(), disk.openReservation());
  }
}
