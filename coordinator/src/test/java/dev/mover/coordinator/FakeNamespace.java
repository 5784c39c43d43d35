package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.mover.directory.DirectoryClient;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A one-member namespace without files: the production state machine behind the storage calls. */
final class FakeNamespace implements Closeable {
  static final long COPY_SIZE_BYTES = 1_000;
  private static final ByteString DIGEST = Digest.EMPTY.toBytes();

  final Set<String> unreadableResourceIds = ConcurrentHashMap.newKeySet();
  final Set<String> blockedInspectionIds = ConcurrentHashMap.newKeySet();
  final Multiset<String> inspectedResourceIds = ConcurrentHashMultiset.create();

  /** The time between Retire and each Quarantine. */
  final List<Duration> quarantineAges = new CopyOnWriteArrayList<>();

  /** A listing that needs the size of one of these waits until it has left the set. */
  final Set<String> coldResourceIds = ConcurrentHashMap.newKeySet();

  volatile boolean transfersBlocked;
  volatile boolean laterPagesBlocked;
  volatile Duration pageDelay = Duration.ZERO;
  volatile boolean isDamaged;
  volatile long requestedBytesPerSecond;
  private final String name;
  private final RpcServer server;
  private final NamespaceStateMachine state = new NamespaceStateMachine();
  private final PeriodicTask reporter;

  FakeNamespace(String name, ClusterSecret secret, DirectoryClient directory) throws IOException {
    this.name = name;
    server = RpcServer.start("127.0.0.1:0", secret);
    server.register(StorageMethods.EXECUTE, this::executeCommand);
    server.register(StorageMethods.TRANSFER_ROUND, this::runRound);
    server.register(StorageMethods.LIST_COPIES, this::listPage);
    server.register(StorageMethods.RECONCILE, _ -> ReconcileResponse.getDefaultInstance());
    server.register(
        StorageMethods.GET_COPIES,
        ids ->
            CopyRecords.newBuilder()
                .addAllRecords(ids.getIdsList().stream().map(state::getRecord).toList())
                .build());
    server.register(StorageMethods.INSPECT, this::inspectCopy);
    StorageReport report =
        StorageReport.newBuilder()
            .setNamespace(name)
            .setNodeId(name)
            .setLeader(true)
            .setReady(true)
            .addMembers(NodeAddress.newBuilder().setNodeId(name).setAddress(server.getAddress()))
            .setFreeBytes(1 << 30)
            .setCapacityBytes(1 << 30)
            .build();
    reporter =
        PeriodicTask.start(
            name, Duration.ofMillis(200), () -> directory.reportStorage(report, _ -> {}));
  }

  CommandResult createCopy(String resourceId) {
    NamespaceCommand.Builder create =
        NamespaceCommand.newBuilder().setCopy(Copies.createId(resourceId, 1));
    return executeCommand(create.setCreate(NamespaceCommand.Create.getDefaultInstance()).build());
  }

  void closeCopy(String resourceId) {
    NamespaceCommand.Builder close =
        NamespaceCommand.newBuilder().setCopy(Copies.createId(resourceId, 1));
    close.getWriteBuilder().addChangesBuilder().getAttributesBuilder().setClosed(true);
    assertThat(executeCommand(close.build()).getRejection()).isEmpty();
  }

  List<CopyState> listStates() {
    return state.getRecords().stream()
        .map(CopyRecord::getState)
        .filter(copyState -> copyState != CopyState.DELETED)
        .toList();
  }

  @Override
  public void close() {
    reporter.close();
    server.close();
  }

  private synchronized CommandResult executeCommand(NamespaceCommand request) {
    NamespaceCommand.Builder command =
        request.toBuilder().setTimeMillis(System.currentTimeMillis());
    if (request.hasQuarantine()) {
      long retiredAtMillis = state.getRecord(request.getCopy()).getRetiredAtMillis();
      quarantineAges.add(Duration.ofMillis(command.getTimeMillis() - retiredAtMillis));
    } else if (request.hasSeal()) {
      command.getSealBuilder().setSourceDigest(DIGEST);
    } else if (request.hasReclaim()) {
      command.getReclaimBuilder().addMembers(name).addReports(createReport(command.getCopy()));
    }
    return state.apply(command.build());
  }

  private InspectResponse inspectCopy(InspectRequest request) throws InterruptedException {
    inspectedResourceIds.add(request.getCopy().getResourceId());
    while (blockedInspectionIds.contains(request.getCopy().getResourceId())) {
      Thread.sleep(20);
    }
    ReplicaReport.Builder report = createReport(request.getCopy()).toBuilder();
    if (isDamaged) {
      report.setCondition(ReplicaReport.Condition.MODIFIED);
    }
    return InspectResponse.newBuilder()
        .setRecord(state.getRecord(request.getCopy()))
        .addReports(report)
        .build();
  }

  private TransferRoundResponse runRound(TransferRoundRequest request) throws InterruptedException {
    requestedBytesPerSecond = request.getGroupMaxBytesPerSecond();
    TransferRoundResponse.Builder response = TransferRoundResponse.newBuilder();
    if (unreadableResourceIds.contains(request.getCopy().getResourceId())) {
      response.setFailure("no source replica is intact").setFailureIsPermanent(true);
    } else if (transfersBlocked) {
      Thread.sleep(20);
    } else {
      NamespaceCommand.Builder verify = NamespaceCommand.newBuilder().setCopy(request.getCopy());
      verify
          .getVerifyBuilder()
          .addMembers(name)
          .setVoterCount(1)
          .getRangeBuilder()
          .setDigest(DIGEST);
      response.setCaughtUp(executeCommand(verify.build()).getRejection().isEmpty());
    }
    return response.setRecord(state.getRecord(request.getCopy())).build();
  }

  private ListCopiesResponse listPage(ListCopiesRequest request) throws InterruptedException {
    Thread.sleep(pageDelay);
    while (laterPagesBlocked && request.hasAfter()) {
      Thread.sleep(20);
    }
    List<CopyRecord> records =
        state.getRecordsAfter(request.getAfter()).stream()
            .filter(record -> record.getState() != CopyState.DELETED)
            .toList();
    ListCopiesResponse.Builder page =
        ListCopiesResponse.newBuilder().setHasMore(records.size() > request.getLimit());
    long timeoutMillis =
        request.hasSizeTimeoutMillis() ? request.getSizeTimeoutMillis() : Long.MAX_VALUE;
    for (CopyRecord record : Iterables.limit(records, request.getLimit())) {
      String id = record.getId().getResourceId();
      for (;
          request.getIncludeSizes() && coldResourceIds.contains(id) && timeoutMillis > 0;
          timeoutMillis -= 20) {
        Thread.sleep(20);
      }
      page.addRecords(record).addSizeBytes(coldResourceIds.contains(id) ? -1 : COPY_SIZE_BYTES);
    }
    return page.build();
  }

  private ReplicaReport createReport(CopyId id) {
    return ReplicaReport.newBuilder()
        .setNodeId(name)
        .setCondition(
            state.getRecord(id).getState() == CopyState.DELETED
                ? ReplicaReport.Condition.MISSING
                : ReplicaReport.Condition.INTACT)
        .setDigest(DIGEST)
        .build();
  }
}
