package dev.mover.storage.access;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.rpc.RpcExchange;
import dev.mover.runtime.Conditions;
import dev.mover.runtime.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Serves linearizable reads on the leader. A read's handle holds off the deletion of its replica.
 */
public final class ReadService {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final AtomicInteger streamCount = new AtomicInteger();

  public ReadService(NamespaceGroup group, NamespaceState state, ReplicaSet replicas) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
  }

  public void handleRead(ReadRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
    Failpoints.reach("storage.admitRead", request.getCopy().getResourceId());
    awaitReadIndex();
    serveAfterReadIndex(request, exchange);
  }

  static boolean hasFailpoint() {
    return Failpoints.isConfigured("storage.admitRead") || Failpoints.isConfigured("storage.read");
  }

  /** Returns once this member has applied every write that was committed before the call. */
  void awaitReadIndex() throws IOException {
    group.getLog().awaitReadIndex();
    group.checkReady();
  }

  /** Requires a call of {@link #awaitReadIndex} that started after {@code request} arrived. */
  void serveAfterReadIndex(ReadRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
    CopyRecord record = CopyLookup.awaitActivation(state, replicas, request.getCopy());
    AccessResponse response =
        AccessResponses.create(Admission.checkRead(record, request.getAttachment()), record, "");
    if (response.getStatus() == AccessResponse.Status.OK) {
      try {
        streamCount.incrementAndGet();
        streamResponse(response, exchange);
      } catch (InvalidRequestException | ReplicaUnavailableException | CorruptCopyException e) {
        if (exchange.hasResponded()) {
          throw e;
        }
        AccessResponse.Status status =
            e instanceof InvalidRequestException
                ? AccessResponse.Status.INVALID
                : AccessResponse.Status.RETRY;
        response = AccessResponses.create(status, record, e.getMessage());
      } finally {
        streamCount.decrementAndGet();
      }
    }
    if (!exchange.hasResponded()) {
      exchange.respond(response);
    }
  }

  /** Waits up to {@code timeout} for the reads that are sending their responses. */
  public void awaitStreams(Duration timeout) {
    Conditions.waitUntil(() -> streamCount.get() == 0, timeout);
  }

  private void streamResponse(AccessResponse response, RpcExchange<AccessResponse> exchange)
      throws IOException {
    Replica replica = replicas.getReplica(response.getRecord().getId());
    replica.checkSpaceForCatchUp();
    try (ReplicaHandle handle = replica.acquireHandle()) {
      Failpoints.reach("storage.read");
      handle.getStore().read(exchange.getRequestBody(), new ResponseBody(response, exchange));
    } catch (IOException e) {
      throw replica.reportReadFailure(e);
    }
  }

  /** Sends the response with the first byte of its body, so that a read can still be refused. */
  private static final class ResponseBody extends OutputStream {
    private final AccessResponse response;
    private final RpcExchange<AccessResponse> exchange;
    private final OutputStream body;

    ResponseBody(AccessResponse response, RpcExchange<AccessResponse> exchange) {
      this.response = response;
      this.exchange = exchange;
      this.body = exchange.getResponseBody();
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      if (!exchange.hasResponded()) {
        exchange.respond(response);
      }
      body.write(source, offset, length);
    }

    @Override
    public void flush() throws IOException {
      if (exchange.hasResponded()) {
        body.flush();
      }
    }
  }
}
