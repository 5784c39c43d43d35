package dev.mover.storage.health;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.DoubleValue;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ClientLatencyController;
import dev.mover.runtime.background.WorkRateQueue;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.storage.peer.NamespaceGroup;
import java.time.Duration;

/**
 * Applies the limit of the leader's {@link ClientLatencyController} to this member's background
 * work. While it has any, a member reports its rate to all members, of which only one that commits
 * clients' writes answers with a limit.
 */
public final class WorkRateService {
  private static final RpcMethod<DoubleValue, DoubleValue> REPORT_WORK_RATE =
      new RpcMethod<>("storage.reportWorkRate", DoubleValue.parser(), DoubleValue.parser());
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final NamespaceGroup group;
  private final ClientLatencyController controller = BackgroundScheduler.PROCESS.getClientLatency();
  private final WorkRateQueue queue = BackgroundScheduler.PROCESS.getWorkRate();

  public WorkRateService(NamespaceGroup group) {
    this.group = group;
  }

  public void registerMethods(RpcServer server) {
    server.registerMultiplexed(
        REPORT_WORK_RATE,
        (rate, exchange) -> {
          exchange.enqueueResponse(
              DoubleValue.of(controller.recordWorkRate(rate.getValue(), System.nanoTime())),
              ByteString.EMPTY);
          exchange.flush();
        });
  }

  /** The task sleeps while the node has no background work. */
  public PeriodicTask startTask() {
    PeriodicTask task = PeriodicTask.start("work-rate", IDLE_INTERVAL, this::reportWhileActive);
    queue.setActivityListener(task::trigger);
    return task;
  }

  private void reportWhileActive() {
    double rate = 0;
    while (queue.isActive()) {
      long startNanos = System.nanoTime();
      long startAmount = queue.getAdmittedAmount();
      reportRate(rate);
      Uninterruptibles.sleepUninterruptibly(ClientLatencyController.INTERVAL);
      rate = 1e9 * (queue.getAdmittedAmount() - startAmount) / (System.nanoTime() - startNanos);
    }
  }

  /** Does not wait, so a member that is slow, unreachable or older only fails to set a limit. */
  private void reportRate(double rate) {
    queue.setLimit(controller.recordWorkRate(rate, System.nanoTime()));
    for (NodeAddress peer : group.getPeers()) {
      var _ =
          group
              .getClient()
              .callMultiplexed(
                  peer.getAddress(),
                  REPORT_WORK_RATE,
                  DoubleValue.of(rate),
                  ByteString.EMPTY,
                  CALL_TIMEOUT)
              .thenAccept(response -> queue.setLimit(response.message().getValue()));
    }
  }
}
