package dev.mover.directory;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A one-member namespace without files: the production state machine behind the storage calls. */
final class SyntheticNamespace implements Closeable {
  private static final int REVOCATION_PAGE_SIZE = 2;

  private final String name;
  private final NamespaceStateMachine state = new NamespaceStateMachine();
  private final RpcServer server;
  private final PeriodicTask reporter;
  volatile boolean refusesBackups;

  /** Each value stands for another node at the same address. */
  volatile int membershipIndex;

  SyntheticNamespace(String name, DirectoryCluster cluster) throws IOException {
    this.name = name;
    server = RpcServer.start("127.0.0.1:0", cluster.secret);
    server.register(StorageMethods.EXECUTE, this::executeCommand);
    server.register(StorageMethods.LIST_COPIES, this::listCopies);
    server.register(
        StorageMethods.LIST_PENDING_DELETIONS, _ -> ListCopiesResponse.getDefaultInstance());
    server.register(
        StorageMethods.GET_COPIES,
        ids ->
            CopyRecords.newBuilder()
                .addAllRecords(ids.getIdsList().stream().map(state::getRecord).toList())
                .build());
    server.register(
        StorageMethods.READ_BACKUP,
        request ->
            state
                .readBackup(request.getAfterTokenId(), REVOCATION_PAGE_SIZE)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .build());
    reporter =
        PeriodicTask.start(
            "report",
            Duration.ofMillis(500),
            () -> cluster.client.reportStorage(createReport(), _ -> {}));
  }

  /** An empty {@code resourceName} gives a copy as feature level 1 creates it. */
  void createCopy(String resourceId, String resourceName) {
    NamespaceCommand.Builder command =
        NamespaceCommand.newBuilder()
            .setCopy(Copies.createId(resourceId, 1))
            .setFeatureLevel(FeatureLevel.CURRENT);
    command
        .getCreateBuilder()
        .setName(resourceName)
        .getSpecBuilder()
        .setKind(ResourceKind.REPOSITORY);
    executeCommand(command.build());
  }

  @CanIgnoreReturnValue
  synchronized CommandResult executeCommand(NamespaceCommand command) {
    return refusesBackups && command.hasStoreBackup()
        ? CommandResult.newBuilder().setRejection("scripted refusal").build()
        : state.apply(command);
  }

  boolean isNamed() {
    return state.describeBackup(FeatureLevel.CURRENT).getUnnamedCopyCount() == 0;
  }

  @Override
  public void close() throws IOException {
    reporter.close();
    server.close();
  }

  private ListCopiesResponse listCopies(ListCopiesRequest request) {
    List<CopyRecord> page =
        state.getRecordsAfter(request.getAfter()).stream()
            .filter(copy -> copy.getState() != CopyState.DELETED)
            .filter(copy -> !request.getExcludeNamed() || Copies.needsName(copy))
            .limit(request.getLimit())
            .toList();
    return ListCopiesResponse.newBuilder()
        .addAllRecords(page)
        .setHasMore(page.size() == request.getLimit())
        .build();
  }

  private StorageReport createReport() {
    int index = membershipIndex;
    String nodeId = index == 0 ? name : name + "-" + index;
    String directoryId = state.getBackup().getDirectoryId();
    return StorageReport.newBuilder()
        .setNamespace(name)
        .setNodeId(nodeId)
        .setMembershipIndex(index)
        .setLeader(true)
        .setReady(true)
        .addMembers(NodeAddress.newBuilder().setNodeId(nodeId).setAddress(server.getAddress()))
        .setIncarnationId("incarnation-" + name)
        .setEstablished(!directoryId.isEmpty())
        .setDirectoryId(directoryId)
        .setBackup(state.describeBackup(FeatureLevel.CURRENT))
        .build();
  }
}
