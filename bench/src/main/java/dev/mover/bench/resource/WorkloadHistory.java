package dev.mover.bench.resource;

import dev.mover.bench.client.SmartHttpClient.RefCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** The history of a workload's repository, which clients fetch from and clone in full. */
interface WorkloadHistory extends RepositoryHistory {
  /** Returns the trees that the last commit shares with its parent. */
  List<ObjectId> getInheritedTrees();

  /** Returns the commands that would create all refs of the imported repository. */
  List<RefCommand> createRefCommands();

  @Override
  default ReadBack readBack(
      GitAccess access, String repository, List<TrackedBranch> branches, Path scratchDirectory)
      throws IOException {
    return new RepositoryVerifier(access, repository, createRefCommands(), branches)
        .verifyClone(scratchDirectory);
  }
}
