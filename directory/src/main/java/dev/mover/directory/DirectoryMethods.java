package dev.mover.directory;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import dev.mover.protocol.BackupReport;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCheckpoint;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.HeartbeatResponse;
import dev.mover.protocol.ListChangedRoutesRequest;
import dev.mover.protocol.ListChangedRoutesResponse;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.RouteChanges;
import dev.mover.protocol.WitnessRequest;
import dev.mover.protocol.WitnessResponse;
import dev.mover.rpc.RpcMethod;

/** The directory's remote procedures. All are idempotent, and the leader serves the public ones. */
public final class DirectoryMethods {
  public static final RpcMethod<DirectoryBatch, DirectoryResults> EXECUTE =
      new RpcMethod<>("directory.execute", DirectoryBatch.parser(), DirectoryResults.parser());

  /** Linearizable. */
  public static final RpcMethod<DirectoryQuery, DirectoryPage> QUERY =
      new RpcMethod<>("directory.query", DirectoryQuery.parser(), DirectoryPage.parser());

  /** Returns the changes after a position, waiting up to a second for the first. */
  public static final RpcMethod<ChangePosition, RouteChanges> WATCH_ROUTES =
      new RpcMethod<>("directory.watchRoutes", ChangePosition.parser(), RouteChanges.parser());

  /** Like {@link #WATCH_ROUTES}, but does not wait. */
  public static final RpcMethod<ListChangedRoutesRequest, ListChangedRoutesResponse>
      LIST_CHANGED_ROUTES =
          new RpcMethod<>(
              "directory.listChangedRoutes",
              ListChangedRoutesRequest.parser(),
              ListChangedRoutesResponse.parser());

  /**
   * Returns the page of all routes at a cursor, removed routes included. A busy directory returns
   * an empty page with the same cursor.
   */
  public static final RpcMethod<StringValue, RouteChanges> LIST_ROUTES =
      new RpcMethod<>("directory.listRoutes", StringValue.parser(), RouteChanges.parser());

  /** See {@link DirectoryClient#awaitWorkChange}. */
  public static final RpcMethod<Int64Value, Int64Value> WATCH_WORK =
      new RpcMethod<>("directory.watchWork", Int64Value.parser(), Int64Value.parser());

  /** Served by every member, so that a new leader already knows which nodes are alive. */
  public static final RpcMethod<NodeHeartbeat, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>("directory.heartbeat", NodeHeartbeat.parser(), HeartbeatResponse.parser());

  /** Served by every member, with or without a leader. Version 0.3.0 adds it. */
  static final RpcMethod<WitnessRequest, WitnessResponse> EXCHANGE_POSITIONS =
      new RpcMethod<>(
          "directory.exchangePositions", WitnessRequest.parser(), WitnessResponse.parser());

  public static final RpcMethod<Empty, ClusterView> GET_CLUSTER_VIEW =
      new RpcMethod<>("directory.getClusterView", Empty.parser(), ClusterView.parser());

  /**
   * Returns only the members of each namespace and of the directory, up to a second old. The
   * response is empty if the request equals its {@link MembershipView#computeFingerprint
   * fingerprint}.
   */
  public static final RpcMethod<Int64Value, ClusterView> GET_MEMBERSHIPS =
      new RpcMethod<>("directory.getMemberships", Int64Value.parser(), ClusterView.parser())
          .toReadOnly();

  /** Fails with LOST if the directory has lost its state. */
  public static final RpcMethod<Empty, BackupReport> DESCRIBE_BACKUPS =
      new RpcMethod<>("directory.describeBackups", Empty.parser(), BackupReport.parser());

  /** Returns when the rebuild has ended. A lost directory serves it. */
  public static final RpcMethod<RebuildRequest, RebuildReport> REBUILD =
      new RpcMethod<>("directory.rebuild", RebuildRequest.parser(), RebuildReport.parser());

  /** Fails unless the member has the disk space to apply its log. Version 0.3.0 adds it. */
  static final RpcMethod<Empty, Empty> CHECK_SPACE =
      new RpcMethod<>("directory.checkSpace", Empty.parser(), Empty.parser());

  /** Streams a member's checkpoint that includes the given log index. */
  static final RpcMethod<Int64Value, DirectoryCheckpoint> FETCH_CHECKPOINT =
      new RpcMethod<>(
          "directory.fetchCheckpoint", Int64Value.parser(), DirectoryCheckpoint.parser());

  private DirectoryMethods() {}
}
