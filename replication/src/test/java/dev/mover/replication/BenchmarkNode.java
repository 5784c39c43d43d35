package dev.mover.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.group.RaftLog;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One process of {@link LogBenchmark}: a member whose state is only its index, and a load
 * generator.
 */
final class BenchmarkNode implements ReplicatedStateMachine<Long> {
  /**
   * The request holds the client count, the command size (0 for reads), the duration in ms, and the
   * upper bound in ms of a random pause after each request.
   */
  static final RpcMethod<ListValue, StringValue> RUN_LOAD =
      new RpcMethod<>("benchmark.runLoad", ListValue.parser(), StringValue.parser());

  private final Path file;
  private volatile long durableIndex;
  private volatile EntryTerm term = EntryTerm.getDefaultInstance();

  private BenchmarkNode(Path file) throws IOException {
    this.file = file;
    durableIndex = Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
  }

  public static void main(String[] arguments) throws IOException {
    NodeConfig config = NodeConfig.load(Path.of(arguments[0]));
    ClusterSecret secret = ClusterSecret.load(config.clusterSecretFile());
    try (RpcServer server = RpcServer.start(config.listenAddress(), secret);
        RpcClient client = new RpcClient(secret);
        ReplicatedLog<Long> log =
            RaftLog.start(
                RaftOptions.fromConfig(config),
                new BenchmarkNode(config.dataDirectory().resolveSibling(config.id() + ".index")),
                GroupWitness.NONE,
                server,
                client)) {
      server.register(
          RUN_LOAD,
          request ->
              StringValue.of(
                  runLoad(
                      log,
                      (int) request.getValues(0).getNumberValue(),
                      (int) request.getValues(1).getNumberValue(),
                      (long) request.getValues(2).getNumberValue(),
                      (long) request.getValues(3).getNumberValue())));
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public void setTerm(EntryTerm term) {
    this.term = term;
  }

  @Override
  public EntryTerm getTerm() {
    return term;
  }

  @Override
  public Long apply(long index, ByteString command) {
    return index;
  }

  @Override
  public Checkpoint beginCheckpoint(long index) {
    return () -> {
      DurableFiles.replace(file, Long.toString(index).getBytes(StandardCharsets.UTF_8));
      durableIndex = index;
    };
  }

  @Override
  public void transferState(NodeAddress peer, long minimumIndex) throws IOException {
    beginCheckpoint(minimumIndex).persist();
  }

  private static String runLoad(
      ReplicatedLog<Long> log,
      int clientCount,
      int sizeBytes,
      long durationMillis,
      long maxPauseMillis)
      throws IOException {
    ByteString command = ByteString.copyFrom(new byte[sizeBytes]);
    Queue<long[]> samples = new ConcurrentLinkedQueue<>();
    long startIndex = log.awaitReadIndex();
    long startNanos = System.nanoTime();
    ParallelTasks.runAll(
        IntStream.range(0, clientCount).boxed().toList(),
        clientCount,
        _ -> {
          LongStream.Builder latencies = LongStream.builder();
          for (long nowNanos = System.nanoTime();
              nowNanos - startNanos < durationMillis * 1_000_000;
              nowNanos = System.nanoTime()) {
            var _ = sizeBytes == 0 ? log.awaitReadIndex() : log.proposeDeferrable(command);
            latencies.add(System.nanoTime() - nowNanos);
            LockSupport.parkNanos(
                ThreadLocalRandom.current().nextLong(maxPauseMillis * 1_000_000 + 1));
          }
          samples.add(latencies.build().toArray());
        });
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long[] nanos = samples.stream().flatMapToLong(Arrays::stream).sorted().toArray();
    return "%.0f/s, %.0f MB/s, p50 %.2f ms, p99 %.2f ms, max %.0f ms, %.2f entries each, term %d"
        .formatted(
            nanos.length / seconds,
            nanos.length / seconds * sizeBytes / 1e6,
            nanos[nanos.length / 2] / 1e6,
            nanos[(int) (nanos.length * 0.99)] / 1e6,
            nanos[nanos.length - 1] / 1e6,
            (double) (log.awaitReadIndex() - startIndex) / nanos.length,
            log.getStatus().term());
  }
}
