package dev.mover.directory;

import com.google.common.collect.Lists;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the backup and the rebuild use of the member that runs them. It works while lost, too. */
record LocalDirectory(
    DirectoryStore store,
    ReplicatedLog<DirectoryResults> log,
    HeartbeatRegistry heartbeats,
    RpcClient client,
    BatchExecutor executor) {

  static final int MAX_BATCH_SIZE = 1_000;

  @FunctionalInterface
  interface BatchExecutor {
    DirectoryResults executeBatch(DirectoryBatch batch) throws IOException;
  }

  /** Throws if any command is rejected. */
  List<DirectoryResult> executeAll(List<DirectoryCommand> commands) throws IOException {
    List<DirectoryResult> results = new ArrayList<>();
    for (List<DirectoryCommand> batch : Lists.partition(commands, MAX_BATCH_SIZE)) {
      results.addAll(
          executor
              .executeBatch(DirectoryBatch.newBuilder().addAllCommands(batch).build())
              .getResultsList());
    }
    for (DirectoryResult result : results) {
      if (!result.getRejection().isEmpty()) {
        throw new IOException(result.getRejection());
      }
    }
    return results;
  }

  void execute(DirectoryCommand.Builder command) throws IOException {
    executeAll(List.of(command.build()));
  }

  /** Returns whether this member leads a directory that has its state. */
  boolean maintainsBackup() throws IOException {
    return log.getStatus().leader()
        && store.isInitialized()
        && store.read(DirectoryStateMachine::findLoss).isEmpty();
  }

  /** Returns whether the directory may have lost entries since it last read the namespaces. */
  boolean awaitsReconciliation() throws IOException {
    long historyId = log.getHistory().getId();
    return store
        .read(DirectoryStateMachine::findReconciliation)
        .filter(pass -> !pass.getIsComplete() || pass.getHistoryId() != historyId)
        .isPresent();
  }

  /** Returns the namespaces that may hold copies. */
  List<NamespaceStatus> listNamespaces() throws IOException {
    return store.read(DirectoryStateMachine::describeConfiguration).getNamespacesList().stream()
        .filter(Namespaces::isInUse)
        .map(heartbeats::getStatus)
        .toList();
  }

  /** The log index is read first, so that it never claims a later content. */
  DirectoryBackup.Configuration readConfiguration() throws IOException {
    long logIndex = log.getStatus().appliedIndex();
    return store.read(
        state ->
            DirectoryBackup.Configuration.newBuilder()
                .setDirectoryId(state.getPosition().getDirectoryId())
                .setEpochFloor(state.getEpochFloor())
                .setLogIndex(logIndex)
                .setContent(state.describeConfiguration().toByteString())
                .build());
  }

  NamespaceClient connect(NamespaceRecord namespace) {
    return new NamespaceClient(client, namespace);
  }
}
