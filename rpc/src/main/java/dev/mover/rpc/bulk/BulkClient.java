package dev.mover.rpc.bulk;

import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.connection.ConnectionPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;

/**
 * Pipelines calls with large responses on persistent streams. Thread-safe.
 *
 * <p>Linux's default buffers limit a TCP connection to about 3 MiB per round trip, and one thread
 * decrypts it, so a peer gets a further stream while its newest one is near either limit. Calls
 * that only wait for the server get none, since a stream costs two TLS handshakes. The first
 * streams are filled first, which keeps their congestion windows open.
 */
public final class BulkClient {
  private static final int CALLS_PER_STREAM = 4;
  private static final int MAX_STREAMS_PER_ADDRESS = 8;

  private final ConnectionPool pool;
  private final Map<String, List<BulkStream>> streamsByAddress = new HashMap<>();

  public BulkClient(ConnectionPool pool) {
    this.pool = pool;
  }

  /** Spares the process's first encrypted stream, at either end, a delay of about a second. */
  public static void prepareTls() {
    try {
      TlsRecords.prepareProcess();
      BulkBody.allocate(0).close();
    } catch (SSLException e) {
      throw new IllegalStateException("BoringSSL refuses a generated key", e);
    }
  }

  /** Does not wait for a connection. */
  public <Q extends MessageLite, R extends MessageLite> BulkCall<R> startCall(
      String address, RpcMethod<Q, R> method, Q request) {
    Optional<BulkCall<R>> call;
    do {
      call = selectStream(address).tryStartCall(method, request);
    } while (call.isEmpty());
    return call.get();
  }

  private synchronized BulkStream selectStream(String address) {
    List<BulkStream> streams = streamsByAddress.computeIfAbsent(address, _ -> new ArrayList<>());
    streams.removeIf(stream -> !stream.acceptsCalls());
    for (BulkStream stream : streams) {
      if (stream.getCallCount() < CALLS_PER_STREAM) {
        return stream;
      }
    }
    if (streams.size() == MAX_STREAMS_PER_ADDRESS
        || (!streams.isEmpty() && !streams.getLast().isNearCapacity())) {
      return streams.stream().min(Comparator.comparingInt(BulkStream::getCallCount)).orElseThrow();
    }
    BulkStream stream = new BulkStream(pool, address);
    streams.add(stream);
    return stream;
  }
}
