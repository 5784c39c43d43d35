package dev.mover.bench.resource;

import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads a repository back with {@code git clone --mirror}, which hashes every object and checks
 * connectivity. A ref with the expected value therefore proves all the pushes that led to it.
 */
final class RepositoryVerifier {
  private final GitCommand git;
  private final String repository;
  private final List<RefCommand> importedRefs;
  private final List<TrackedBranch> branches;

  RepositoryVerifier(
      GitCommand git,
      String repository,
      List<RefCommand> importedRefs,
      List<TrackedBranch> branches) {
    this.git = git;
    this.repository = repository;
    this.importedRefs = importedRefs;
    this.branches = branches;
  }

  ReadBack verifyClone(Path scratchDirectory) throws IOException {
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
    } catch (IOException e) {
      return new ReadBack(
          countWrites(), countWrites(), List.of(repository + " is unreadable: " + e.getMessage()));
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
