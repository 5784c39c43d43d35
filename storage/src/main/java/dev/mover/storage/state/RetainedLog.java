package dev.mover.storage.state;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.ReplicatedLog;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.ChangeLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Finds a copy's changes in the log. The log also holds rejected commands, so the copy's guards are
 * checked again, starting from its record in the checkpoint.
 */
public final class RetainedLog implements ChangeLog {
  private final Path checkpointFile;
  private final NamespaceGroup group;

  public RetainedLog(Path dataDirectory, NamespaceGroup group) {
    this.checkpointFile = dataDirectory.resolve(CheckpointStore.FILE_NAME);
    this.group = group;
  }

  @Override
  public void readChanges(CopyId id, ChangeConsumer consumer) throws IOException {
    ChangeFilter filter = new ChangeFilter(CopyRecord.newBuilder().setId(id).build(), consumer);
    long checkpointIndex = 0;
    if (DurableFiles.exists(checkpointFile)) {
      // It is read at once, because the next checkpoint may replace it.
      ByteSource content = ByteSource.wrap(Files.readAllBytes(checkpointFile));
      checkpointIndex =
          CheckpointFormat.read(content, checkpointFile.toString(), filter).getIndex();
    }
    group.getLog().readAppliedCommands(checkpointIndex, filter);
  }

  @Override
  public void requestCommits() {
    if (group.isLogStarted()) {
      group.getLog().requestCommits();
    }
  }

  @Override
  public void flushAppliedEntries() {
    if (group.isLogStarted()) {
      group.getLog().flushAppliedEntries();
    }
  }

  private static final class ChangeFilter
      implements CheckpointFormat.CopyConsumer, ReplicatedLog.CommandConsumer {
    private final ChangeConsumer consumer;
    private CopyRecord record;

    ChangeFilter(CopyRecord record, ChangeConsumer consumer) {
      this.record = record;
      this.consumer = consumer;
    }

    @Override
    public void acceptCopy(CopyCheckpoint copy) {
      if (copy.getRecord().getId().equals(record.getId())) {
        record = copy.getRecord();
      }
    }

    @Override
    public void acceptCommand(ByteString bytes) throws IOException {
      NamespaceCommand command = NamespaceState.parseWithoutCopying(bytes);
      if (command.getCopy().equals(record.getId())) {
        CommandResult result = Copies.predictResult(record, command);
        record = result.getRecord();
        if (result.getRejection().isEmpty()) {
          for (Change change : Copies.getChanges(command)) {
            consumer.acceptChange(change);
          }
        }
      }
    }
  }
}
