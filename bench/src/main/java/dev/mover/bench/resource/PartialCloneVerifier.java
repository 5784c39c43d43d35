package dev.mover.bench.resource;

import dev.mover.bench.client.GitCommand;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads back a repository that is too large for the client's disk. Stock git clones its branches
 * without the large blobs, which hashes every commit, every tree and all objects of small pushes.
 */
final class PartialCloneVerifier {
  /** Above the inflated size of the file in a generated pack of 1 KiB. */
  private static final int MAX_BLOB_BYTES = 2500;

  private final GitCommand git;
  private final String repository;
  private final int mainCommitCount;

  PartialCloneVerifier(GitCommand git, String repository, int mainCommitCount) {
    this.git = git;
    this.repository = repository;
    this.mainCommitCount = mainCommitCount;
  }

  ReadBack verifyClone(Path scratchDirectory) throws IOException {
    Path directory = Files.createTempDirectory(scratchDirectory, "read-back");
    try {
      git.run(
          directory,
          "clone",
          "--quiet",
          "--bare",
          "--no-tags",
          "--template=",
          "--filter=blob:limit=" + MAX_BLOB_BYTES,
          git.getRepositoryUrl(repository),
          "clone");
      return new ReadBack(0, 0, findErrors(directory.resolve("clone")));
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private List<String> findErrors(Path clone) throws IOException {
    List<String> errors = new ArrayList<>();
    String commitCount = git.run(clone, "rev-list", "--count", "main");
    if (!commitCount.equals(Integer.toString(mainCommitCount))) {
      errors.add(
          "%s: main has %s commits; expected %d"
              .formatted(repository, commitCount, mainCommitCount));
    }
    git.run(clone, "rev-list", "--quiet", "--objects", "--missing=print", "--branches", "^main")
        .lines()
        .forEach(line -> errors.add(repository + ": a pushed object is missing: " + line));
    return errors;
  }
}
