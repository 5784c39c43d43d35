package dev.mover.cli.importer;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import dev.mover.cli.exporter.ExportMarker;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * What distinguishes a source from another repository at its path, and from its own remains while
 * it is being deleted. A baseline applies only to a source that still has the recorded identity.
 *
 * @param id the content of {@link #ID_FILE}, or an export's resource id, or empty
 * @param permanentPaths those of {@link #PERMANENT_PATHS} that the source has
 * @param exportTimeMillis the time of an export's last update, or 0
 * @param creationTimeMillis the git directory's birth time if {@code id} is empty and the file
 *     system has one, or 0
 * @param shadowedValues the packed values that a removal of the loose refs would expose
 */
record SourceIdentity(
    String id,
    Set<String> permanentPaths,
    long exportTimeMillis,
    long creationTimeMillis,
    Map<String, String> shadowedValues) {
  /** The identity in a baseline of version 0.2.0. */
  static final SourceIdentity UNKNOWN = new SourceIdentity("", Set.of(), 0, 0, Map.of());

  private static final String ID_FILE = "mover-source-id";

  /** Every replica of mover has this file. A further file would make its move DIVERGED. */
  private static final String REPLICA_STATE_FILE = "mover-state";

  /**
   * Neither git nor the importer removes one of these, except in a conversion to reftables.
   * GitLab's housekeeping removes an empty directory below refs/.
   */
  private static final ImmutableList<String> PERMANENT_PATHS =
      ImmutableList.of(
          Constants.CONFIG,
          Constants.PACKED_REFS,
          "refs",
          "refs/heads",
          "refs/tags",
          SourceFence.DIRECTORY + "/" + SourceFence.VERIFIED_FILE);

  static SourceIdentity read(Path commonDirectory) throws IOException {
    Set<String> paths = new TreeSet<>();
    for (String path : PERMANENT_PATHS) {
      if (DurableFiles.exists(commonDirectory.resolve(path))) {
        paths.add(path);
      }
    }
    Path idFile = commonDirectory.resolve(ID_FILE);
    String id =
        DurableFiles.exists(idFile)
            ? Files.readString(idFile).strip()
            : ExportMarker.findRepositoryId(commonDirectory).orElse("");
    return new SourceIdentity(
        id,
        paths,
        ExportMarker.readUpdateTimeMillis(commonDirectory),
        id.isEmpty() ? readCreationTimeMillis(commonDirectory) : 0,
        Map.of());
  }

  SourceIdentity withShadowedValues(Map<String, String> values) {
    return new SourceIdentity(id, permanentPaths, exportTimeMillis, creationTimeMillis, values);
  }

  /** Returns 0 for the modification time, which Java reports if there is no birth time. */
  private static long readCreationTimeMillis(Path directory) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
    return attributes.creationTime().equals(attributes.lastModifiedTime())
        ? 0
        : attributes.creationTime().toMillis();
  }

  /**
   * Stores a random id in a source that has none, unless it is read-only, an export or a replica.
   */
  static void assignId(Path commonDirectory) throws IOException {
    Path idFile = commonDirectory.resolve(ID_FILE);
    if (DurableFiles.exists(idFile)
        || DurableFiles.exists(commonDirectory.resolve(REPLICA_STATE_FILE))
        || DurableFiles.exists(commonDirectory.resolve(ExportMarker.FILE_NAME))) {
      return;
    }
    String id = RandomIds.generateId();
    Path temporaryFile = commonDirectory.resolve("." + ID_FILE + "." + id + ".tmp");
    try {
      Files.writeString(temporaryFile, id + "\n");
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
      DurableFiles.syncFile(temporaryFile);
      Files.createLink(idFile, temporaryFile);
      DurableFiles.syncDirectory(commonDirectory);
    } catch (IOException e) {
      // A concurrent importer has assigned an id, or the source is read-only or full. Without an
      // id, findMismatch compares the history.
    } finally {
      if (DurableFiles.exists(temporaryFile)) {
        Files.delete(temporaryFile);
      }
    }
  }

  /** Returns false unless both exports record a time. */
  boolean isOlderExportThan(SourceIdentity other) {
    return exportTimeMillis > 0 && exportTimeMillis < other.exportTimeMillis();
  }

  /** Returns whether this has the id, if any, and every path of {@code earlier}. */
  boolean includes(SourceIdentity earlier) {
    return (earlier.id().isEmpty() || earlier.id().equals(id))
        && permanentPaths.containsAll(earlier.permanentPaths());
  }

  /**
   * Returns why {@code source} is not the complete repository that had {@code baseline}.
   *
   * @param baselineTimeMillis when {@code baseline} was stored
   * @param destinationId after a restore, the destination's own export replaces the restored one
   */
  Optional<String> findMismatch(
      SourceRepository source,
      Baseline baseline,
      long baselineTimeMillis,
      RemoteRepository remote,
      String destinationId)
      throws IOException {
    SourceIdentity current = source.identity();
    if (!id.isEmpty() && !id.equals(current.id()) && !destinationId.equals(current.id())) {
      return Optional.of(
          "its %s is missing or different"
              .formatted(
                  ExportMarker.findRepositoryId(source.repository().getDirectory().toPath())
                          .isPresent()
                      ? "resource id"
                      : "file " + ID_FILE));
    }
    if (!source.usesReftable()) {
      for (String path : Sets.difference(permanentPaths, current.permanentPaths())) {
        if (!path.startsWith(Constants.R_REFS)) {
          return Optional.of("it no longer has " + path);
        }
        if (hasDroppedValueBelow(source, baseline, path)
            && !wasPackedSince(source, baseline, baselineTimeMillis, path)) {
          return Optional.of(
              "it no longer has %s, and has lost refs there (if housekeeping has only removed that empty directory, create it again)"
                  .formatted(path));
        }
      }
    }
    if (!id.isEmpty()) {
      return Optional.empty();
    }
    if (!sharesHistory(source, baseline, remote)) {
      return Optional.of("it has no refs, or none of the imported commits");
    }
    long currentTimeMillis = readCreationTimeMillis(source.repository().getDirectory().toPath());
    boolean isReplaced =
        creationTimeMillis != 0
            ? currentTimeMillis != creationTimeMillis
            : currentTimeMillis > baselineTimeMillis;
    return isReplaced ? Optional.of("its git directory was created anew") : Optional.empty();
  }

  private static boolean hasDroppedValueBelow(
      SourceRepository source, Baseline baseline, String directory) throws IOException {
    for (Map.Entry<String, String> ref : baseline.common().entrySet()) {
      if (ref.getKey().startsWith(directory + "/")
          && source.hasDroppedValue(ref.getKey(), ref.getValue())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether git has packed the refs of the missing {@code directory} since {@code
   * baseline}, so that no imported value was left in a file there. A ref that is new or has
   * advanced shows it. A rewrite of packed-refs alone does not, because a deletion also causes one.
   */
  private boolean wasPackedSince(
      SourceRepository source, Baseline baseline, long baselineTimeMillis, String directory)
      throws IOException {
    Path packedRefs =
        source.repository().getCommonDirectory().toPath().resolve(Constants.PACKED_REFS);
    if (DurableFiles.findAttributes(packedRefs)
        .filter(attributes -> attributes.lastModifiedTime().toMillis() >= baselineTimeMillis)
        .isEmpty()) {
      return false;
    }
    for (Map.Entry<String, ObjectId> ref : source.refs().values().entrySet()) {
      String importedValue = baseline.common().get(ref.getKey());
      // A shadowed value may be a descendant of an imported one that a force push had rewound.
      if (ref.getKey().startsWith(directory + "/")
          && !ref.getValue().name().equals(importedValue)
          && !ref.getValue().name().equals(shadowedValues.get(ref.getKey()))
          && (importedValue == null || !source.hasDroppedValue(ref.getKey(), importedValue))) {
        return true;
      }
    }
    return false;
  }

  private static boolean sharesHistory(
      SourceRepository source, Baseline baseline, RemoteRepository remote) throws IOException {
    if (source.refs().values().isEmpty()) {
      return false;
    }
    for (String value : baseline.common().values()) {
      if (ObjectId.isId(value)
          && source.repository().getObjectDatabase().has(ObjectId.fromString(value))) {
        return true;
      }
    }
    // A force push and a git gc may have removed every imported tip.
    return remote.hasAnyCommit(source.findRootCommits());
  }
}
