package dev.mover.storage.recovery;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.recovery.NamespaceLeader;
import dev.mover.protocol.recovery.NamespaceReconciler;
import dev.mover.replication.History;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link NamespaceReconciler} and {@link ReplicaVersionCheck} while this member leads a group
 * that was rebuilt or forced. Confined to one thread.
 */
public final class NamespaceRecovery implements NamespaceReconciler.Environment {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceRecovery.class);

  /** Clients wait for the proposals, and concurrent ones share a commit. */
  private static final int MAX_CONCURRENT_PROPOSAL_COUNT = 512;

  /** Reads the directory's records. */
  @FunctionalInterface
  public interface DirectoryReader {
    DirectoryPage query(DirectoryQuery query) throws IOException;
  }

  private final String namespace;
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final DirectoryReader directory;
  private final ReplicaVersionCheck versionCheck;
  private long term;
  private long reconciledHistoryId;

  public NamespaceRecovery(
      String namespace, NamespaceGroup group, NamespaceState state, DirectoryReader directory) {
    this.namespace = namespace;
    this.group = group;
    this.state = state;
    this.directory = directory;
    versionCheck = new ReplicaVersionCheck(group, state.getReplicas());
  }

  /** Called periodically. The version check follows, so that it skips the superseded copies. */
  public void continueRecovery() throws IOException {
    LogStatus status = group.getStatus();
    History history = group.getLog().getHistory(status.term());
    if (!status.leader() || history.isOriginal()) {
      return;
    }
    if (history.getId() != reconciledHistoryId
        || NamespaceReconciler.hasFences(state.getRecords())) {
      term = status.term();
      group.getLog().awaitReadIndex();
      SealCheck.Builder check =
          SealCheck.newBuilder()
              .setTerm(Math.toIntExact(term))
              .setRebuildCount(history.rebuildCount());
      if (getFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
        check.setHistoryNumber((long) history.rebuildCount() << Integer.SIZE | history.number());
      }
      if (new NamespaceReconciler(namespace, state.getRecords(), this)
          .reconcileCopies(check, !state.isAwaitingSealCheck())) {
        reconciledHistoryId = history.getId();
      }
    }
    versionCheck.advanceRecords(history.getId());
  }

  @Override
  public int getFeatureLevel() {
    return group.getStatus().featureLevel();
  }

  @Override
  public CopyRecord proposeCommand(NamespaceCommand command) throws IOException {
    if (group.getStatus().term() != term) {
      throw new IOException("term " + term + " has ended");
    }
    return group.propose(command.toBuilder().setFeatureLevel(getFeatureLevel())).getRecord();
  }

  @Override
  public void proposeConcurrently(List<NamespaceCommand> commands) throws IOException {
    ParallelTasks.runAllCalls(commands, MAX_CONCURRENT_PROPOSAL_COUNT, this::proposeCommand);
  }

  @Override
  public DirectoryPage queryDirectory(DirectoryQuery query) throws IOException {
    return directory.query(query);
  }

  @Override
  public NamespaceLeader connect(NamespaceRecord other) {
    return new NamespaceClient(group.getClient(), other);
  }

  @Override
  public void logWarning(String message) {
    LOG.warn("{}", message);
  }
}
