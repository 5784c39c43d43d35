package dev.mover.bench.resource;

import dev.mover.bench.client.GitCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.eclipse.jgit.lib.ObjectId;

/** Commits and pushes with the git executable. Not thread-safe. */
public final class StockGitWriter {
  private final GitAccess access;
  private final String repository;
  private final Path workTree;
  private final TrackedBranch branch;

  StockGitWriter(GitAccess access, String repository, Path workTree, TrackedBranch branch) {
    this.access = access;
    this.repository = repository;
    this.workTree = workTree;
    this.branch = branch;
  }

  /** Pushes one new commit. The writer must not be used after a failure. */
  public void pushCommit() throws IOException {
    GitCommand git = access.stockGit();
    Files.writeString(
        workTree.resolve("change"),
        branch.getRefName() + " after " + branch.getTip().name() + "\n");
    git.run(workTree, "add", "change");
    git.run(workTree, "commit", "--quiet", "--message=Update change");
    branch.recordAttempt(ObjectId.fromString(git.run(workTree, "rev-parse", "HEAD")));
    access
        .retryPolicy()
        .runWithRetries(
            () ->
                git.run(
                    workTree, "push", "--quiet", selectRemoteUrl(), "HEAD:" + branch.getRefName()));
    branch.acknowledgeAttempt();
  }

  private String selectRemoteUrl() {
    return access.loadBalancer().selectUrl().resolve("/" + repository + ".git").toString();
  }
}
