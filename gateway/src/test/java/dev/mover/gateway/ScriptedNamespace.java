package dev.mover.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.routing.ReplayProcedure;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** A namespace leader on a real RPC server that gives scripted replies and records its requests. */
final class ScriptedNamespace implements AutoCloseable {
  @FunctionalInterface
  interface Reply {
    AccessResponse produceResponse() throws IOException;
  }

  final List<WriteRequest> writes = new CopyOnWriteArrayList<>();
  final List<ByteString> bodies = new CopyOnWriteArrayList<>();
  final List<NamespaceCommand> commands = new CopyOnWriteArrayList<>();
  volatile boolean refusesCommands;
  final Semaphore recordQueries = new Semaphore(0);
  volatile Reply versionReply = replyWith(AccessResponse.Status.RECEIPT_EVICTED, 0);
  final List<ReadRequest> reads = new CopyOnWriteArrayList<>();
  volatile Reply admissionReply = replyWith(AccessResponse.Status.OK, 1);
  volatile ResourceAccess.RequestBody readResponse = output -> {};

  private final Deque<Reply> replies = new ArrayDeque<>();
  private final HandlerPool pool = new HandlerPool(new HandlerPool.Limits(64, 32, 1024));
  private final RpcServer server;

  ScriptedNamespace(ClusterSecret secret) throws IOException {
    setReplies(replyWith(AccessResponse.Status.OK, 1));
    server = RpcServer.start("127.0.0.1:0", secret);
    registerHandler(
        StorageMethods.WRITE,
        (request, exchange) -> {
          if (request.getKnownVersion() == ReplayProcedure.NO_VERSION) {
            if (exchange.getRequestBody().read() >= 0) {
              throw new RpcException(RpcException.Status.INVALID, "a version request has a body");
            }
            exchange.respond(versionReply.produceResponse());
            return;
          }
          writes.add(request);
          bodies.add(ByteString.readFrom(exchange.getRequestBody()));
          AccessResponse response = takeReply().produceResponse();
          exchange.respond(response);
          while (response.getWorkMillis() > 0) {
            exchange.getResponseBody().flush();
            response = takeReply().produceResponse();
            response.writeDelimitedTo(exchange.getResponseBody());
          }
        });
    registerHandler(
        StorageMethods.READ,
        (request, exchange) -> {
          if (request.getNeedsGrant()) {
            exchange.respond(admissionReply.produceResponse());
            return;
          }
          reads.add(request);
          bodies.add(ByteString.readFrom(exchange.getRequestBody()));
          exchange.respond(takeReply().produceResponse());
          readResponse.writeTo(exchange.getResponseBody());
        });
    server.register(
        StorageMethods.GET_COPIES,
        _ -> {
          recordQueries.release();
          return CopyRecords.getDefaultInstance();
        });
    server.register(
        StorageMethods.EXECUTE,
        command -> {
          commands.add(command);
          if (refusesCommands) {
            throw new RpcException(RpcException.Status.UNAVAILABLE, "scripted failure");
          }
          return CommandResult.newBuilder()
              .setRecord(CopyRecord.newBuilder().setState(CopyState.ACTIVE))
              .build();
        });
  }

  static Reply replyWith(AccessResponse.Status status, long version) {
    return replyWith(status, CopyRecord.newBuilder().setVersion(version).build());
  }

  static Reply replyWith(AccessResponse.Status status, CopyRecord record) {
    return () -> AccessResponse.newBuilder().setStatus(status).setRecord(record).build();
  }

  static Reply failWith(RpcException.Status status) {
    return () -> {
      throw new RpcException(status, "scripted failure");
    };
  }

  /** The last reply repeats. */
  synchronized void setReplies(Reply... script) {
    replies.clear();
    Collections.addAll(replies, script);
  }

  String getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.close();
  }

  private <Q extends MessageLite> void registerHandler(
      RpcMethod<Q, AccessResponse> method, RpcServer.StreamingHandler<Q, AccessResponse> handler) {
    server.registerStreaming(method, handler);
    server.registerMultiplexed(
        method,
        (request, exchange) -> exchange.submitHandler(pool, method.name(), request, handler));
  }

  private synchronized Reply takeReply() {
    return replies.size() > 1 ? replies.removeFirst() : replies.getFirst();
  }
}
