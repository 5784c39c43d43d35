package dev.mover.rpc.service;

import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.LiveMovesResponse;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.PurgeRequest;
import dev.mover.protocol.PurgeResponse;
import dev.mover.protocol.RunSweepRequest;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.rpc.RpcMethod;

/** The remote procedures of a coordinator. Each is safe to repeat. */
public final class CoordinatorMethods {
  /** Served by any coordinator. Returns when every eligible copy is unlinked. */
  public static final RpcMethod<RunSweepRequest, RunSweepResponse> RUN_SWEEP =
      new RpcMethod<>("coordinator.RunSweep", RunSweepRequest.parser(), RunSweepResponse.parser());

  /** Served by any coordinator. Ends the retention of one resource, if it is deleted. */
  public static final RpcMethod<PurgeRequest, PurgeResponse> PURGE =
      new RpcMethod<>("coordinator.Purge", PurgeRequest.parser(), PurgeResponse.parser());

  /** Served by any coordinator. Fails with INVALID if a namespace is unknown. */
  public static final RpcMethod<PlanDrainRequest, PlanDrainResponse> PLAN_DRAIN =
      new RpcMethod<>(
          "coordinator.PlanDrain", PlanDrainRequest.parser(), PlanDrainResponse.parser());

  /** Each coordinator reports only the moves that it drives, so callers ask all of them. */
  public static final RpcMethod<LiveMovesRequest, LiveMovesResponse> GET_LIVE_MOVES =
      new RpcMethod<>(
          "coordinator.GetLiveMoves", LiveMovesRequest.parser(), LiveMovesResponse.parser());

  private CoordinatorMethods() {}
}
