package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A server that cannot start threads for a while. */
class ThreadLimitTest extends RpcFixture {
  private final Semaphore rejections = new Semaphore(0);
  private volatile boolean isAtLimit;

  @Override
  RpcServer startServer(String address) throws IOException {
    return RpcServer.start(address, secret, null, this::startTask);
  }

  @Test
  void theAcceptorClosesTheConnectionAndAcceptsLaterOnes() throws IOException {
    server.register(ECHO, request -> request);
    isAtLimit = true;
    assertStatus(
        RpcException.Status.UNREACHABLE,
        () -> client.call(server.getAddress(), ECHO, REQUEST, TIMEOUT));

    isAtLimit = false;
    assertThat(client.call(server.getAddress(), ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
  }

  @Test
  void theTimerRepeatsARejectedKeepalive() throws InterruptedException {
    server.registerMultiplexed(CUSTOM, (_, _) -> isAtLimit = true);
    var _ = client.callMultiplexed(server.getAddress(), CUSTOM, REQUEST, ByteString.EMPTY, TIMEOUT);

    assertThat(rejections.tryAcquire(2, TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  private void startTask(Runnable task) {
    if (isAtLimit) {
      rejections.release();
      throw new RejectedExecutionException("injected thread start failure");
    }
    WorkerThreads.startTask(task);
  }
}
