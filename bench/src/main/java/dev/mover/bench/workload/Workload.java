package dev.mover.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of a workload file; docs/benchmark.md describes the fields. */
public record Workload(
    int formatVersion,
    long seed,
    int namespaceCount,
    int sourceCount,
    int gatewayCount,
    boolean coldCache,
    List<RepositoryGroup> repositories,
    List<VolumeGroup> volumes,
    Traffic traffic) {
  private static final int FORMAT_VERSION = 1;

  /** Where a group's resources are created. */
  public enum Placement {
    /** Evenly in the first {@code sourceCount} namespaces, which are drained. */
    SOURCE,
    /** Evenly in all other namespaces. */
    OTHERS
  }

  /** The kind of history that a group's repositories have. */
  public enum HistoryShape {
    /** At most 4,096 files that never change, without deltas. */
    FILES,
    /** Many small commits, whose trees and text files are mostly deltas. */
    DELTAS
  }

  /** Repositories that share a size distribution. A null {@code history} means FILES. */
  public record RepositoryGroup(
      String name,
      int count,
      Placement placement,
      SizeDistribution size,
      int refCount,
      double incompressibleFraction,
      @Nullable HistoryShape history) {
    public RepositoryGroup {
      checkArgument(
          name != null && placement != null && size != null,
          "a repository group requires name, placement and size");
      checkArgument(
          count > 0 && refCount > 0, "count and refCount of group '%s' must be positive", name);
      checkArgument(
          incompressibleFraction >= 0 && incompressibleFraction <= 1,
          "incompressibleFraction of group '%s' must be in [0, 1]",
          name);
    }
  }

  /** Sparse volumes of one logical size, of which {@code dataSize} is allocated. */
  public record VolumeGroup(
      String name, int count, Placement placement, String logicalSize, SizeDistribution dataSize) {
    public VolumeGroup {
      checkArgument(
          name != null && placement != null && logicalSize != null && dataSize != null,
          "a volume group requires name, placement, logicalSize and dataSize");
      checkArgument(count > 0, "count of group '%s' must be positive", name);
      checkArgument(
          dataSize.getSizeBytes(1) <= Sizes.parse(logicalSize),
          "dataSize of group '%s' exceeds its logicalSize",
          name);
    }
  }

  public Workload {
    checkArgument(
        formatVersion == FORMAT_VERSION,
        "formatVersion is %s; expected %s",
        formatVersion,
        FORMAT_VERSION);
    checkArgument(
        namespaceCount >= 2 && gatewayCount >= 1,
        "namespaceCount must be at least 2 and gatewayCount at least 1");
    checkArgument(
        sourceCount >= 0 && sourceCount < namespaceCount,
        "sourceCount must be below namespaceCount, but is %s",
        sourceCount);
    sourceCount = Math.max(1, sourceCount);
    checkArgument(
        repositories != null && volumes != null && traffic != null,
        "repositories, volumes and traffic are required");
    checkArgument(
        repositories.stream().anyMatch(group -> group.placement() == Placement.SOURCE),
        "at least one repository group must have placement SOURCE");
    List<String> names =
        Stream.concat(
                repositories.stream().map(RepositoryGroup::name),
                volumes.stream().map(VolumeGroup::name))
            .toList();
    checkArgument(
        Set.copyOf(names).size() == names.size(), "group names must be unique, but are %s", names);
    Traffic.BusyRepositories busy = traffic.busyRepositories();
    checkArgument(
        busy == null
            || repositories.stream()
                .anyMatch(
                    group ->
                        group.name().equals(busy.group()) && group.placement() == Placement.SOURCE),
        "busyRepositories.group must name a repository group with placement SOURCE");
    repositories = List.copyOf(repositories);
    volumes = List.copyOf(volumes);
  }

  /** Reads the file {@code nameOrPath}, or else the bundled workload of that name. */
  public static Workload load(String nameOrPath) throws IOException {
    if (Files.isRegularFile(Path.of(nameOrPath))) {
      return JsonFiles.read(Path.of(nameOrPath), Workload.class);
    }
    try (InputStream bundled = Workload.class.getResourceAsStream(nameOrPath + ".json")) {
      if (bundled == null) {
        throw new IOException(
            "workload '"
                + nameOrPath
                + "' is neither a file nor a bundled workload; --help lists the bundled ones");
      }
      return new ObjectMapper().readValue(bundled, Workload.class);
    }
  }

  /** Returns this workload without the resources of other namespaces. */
  public Workload selectSourceResources() {
    return new Workload(
        formatVersion,
        seed,
        namespaceCount,
        sourceCount,
        gatewayCount,
        coldCache,
        repositories.stream().filter(group -> group.placement() == Placement.SOURCE).toList(),
        volumes.stream().filter(group -> group.placement() == Placement.SOURCE).toList(),
        traffic);
  }

  public Workload withSeed(long newSeed) {
    return new Workload(
        formatVersion,
        newSeed,
        namespaceCount,
        sourceCount,
        gatewayCount,
        coldCache,
        repositories,
        volumes,
        traffic);
  }
}
