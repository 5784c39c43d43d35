package dev.mover.bench.resource;

import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads a repository back with {@code git clone --mirror}, which hashes every object and checks
 * connectivity. A ref with the expected value therefore proves all the pushes that led to it.
 */
final class RepositoryVerifier {
  private final GitAccess access;
  private final GitCommand git;
  private final String repository;
  private final List<RefCommand> importedRefs;
  private final List<TrackedBranch> branches;

  RepositoryVerifier(
      GitAccess access,
      String repository,
      List<RefCommand> importedRefs,
      List<TrackedBranch> branches) {
    this.access = access;
    git = access.stockGit();
    this.repository = repository;
    this.importedRefs = importedRefs;
    this.branches = branches;
  }

  ReadBack verifyClone(Path scratchDirectory) {
    try {
      return access.retryPolicy().callWithRetries(() -> compareClone(scratchDirectory));
    } catch (IOException e) {
      return ReadBack.createUnread(repository, countWrites(), e);
    }
  }

  /** Makes the checks of a clone without a subprocess. The repository must fit in memory. */
  ReadBack verifyInMemory() {
    try {
      Map<String, ObjectId> refs = access.listRefs(repository, name -> name.startsWith("refs/"));
      ReadBack result = compareRefs(new HashMap<>(refs));
      if (!result.errors().isEmpty()) {
        return result;
      }
      Set<ObjectId> tips = Set.copyOf(refs.values());
      return PackVerifier.findDefect(
              access.fetchPack(repository, tips, ObjectId.zeroId()), tips, List.of())
          .map(
              defect ->
                  new ReadBack(countWrites(), countWrites(), List.of(repository + ": " + defect)))
          .orElse(result);
    } catch (IOException e) {
      return ReadBack.createUnread(repository, countWrites(), e);
    }
  }

  private ReadBack compareClone(Path scratchDirectory) throws IOException {
    Path directory = Files.createTempDirectory(scratchDirectory, "read-back");
    try {
      git.run(
          directory,
          "clone",
          "--quiet",
          "--mirror",
          "--template=",
          git.getRepositoryUrl(repository),
          "mirror");
      return compareRefs(directory.resolve("mirror"));
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private long countWrites() {
    return importedRefs.size()
        + branches.stream().mapToLong(TrackedBranch::getAcknowledgedCount).sum();
  }

  private ReadBack compareRefs(Path mirror) throws IOException {
    Map<String, ObjectId> refs = new HashMap<>();
    git.run(mirror, "for-each-ref", "--format=%(refname) %(objectname)")
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(fields -> refs.put(fields[0], ObjectId.fromString(fields[1])));
    return compareRefs(refs);
  }

  /** Compares all refs of the repository with their expected values. Modifies {@code refs}. */
  ReadBack compareRefs(Map<String, ObjectId> refs) {
    List<String> errors = new ArrayList<>();
    long lostCount = 0;
    for (RefCommand imported : importedRefs) {
      ObjectId actual =
          Objects.requireNonNullElse(refs.remove(imported.refName()), ObjectId.zeroId());
      if (!actual.equals(imported.newId())) {
        errors.add(describeMismatch(imported.refName(), actual, imported.newId()));
        lostCount++;
      }
    }
    for (TrackedBranch branch : branches) {
      ObjectId actual =
          Objects.requireNonNullElse(refs.remove(branch.getRefName()), ObjectId.zeroId());
      if (!branch.isPermittedValue(actual)) {
        errors.add(describeMismatch(branch.getRefName(), actual, branch.getTip()));
        lostCount += branch.countPushesAfter(actual);
      }
    }
    refs.keySet().removeIf(refName -> refName.startsWith(TrackedBranch.RUN_PREFIX));
    refs.forEach(
        (refName, actual) -> errors.add(describeMismatch(refName, actual, ObjectId.zeroId())));
    return new ReadBack(countWrites(), lostCount, errors);
  }

  private String describeMismatch(String refName, ObjectId actual, ObjectId expected) {
    return "%s: %s is %s; expected %s"
        .formatted(repository, refName, actual.name(), expected.name());
  }
}
