package dev.mover.replication.transport;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.StreamHeader;
import dev.mover.replication.proto.TermRequest;
import dev.mover.replication.proto.TermResponse;
import dev.mover.replication.store.StoredEntry;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Carries Raft messages over one one-way stream for each peer. Messages may be lost. Term queries
 * are separate calls, which do not queue behind entries. Thread-safe.
 */
public final class PeerTransport implements Closeable {
  public static final RpcMethod<StreamHeader, Empty> STREAM =
      new RpcMethod<>("raft.stream", StreamHeader.parser(), Empty.parser());
  public static final RpcMethod<TermRequest, TermResponse> GET_TERM =
      new RpcMethod<>("raft.getTerm", TermRequest.parser(), TermResponse.parser()).toReadOnly();
  private static final int WINDOW_BYTES =
      EnvelopeReader.MAX_MESSAGE_BYTES + EnvelopeReader.MAX_MERGED_BYTES;
  private static final int MIN_MESSAGE_WEIGHT_BYTES = 16 << 10;
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(30);

  public interface Receiver {
    /** Handles or queues a message, and runs {@code completion} once it is processed. */
    void receiveMessage(Member sender, Envelope envelope, Runnable completion);

    /** Reports that the latest stream from {@code sender} has ended. */
    void handleDisconnect(Member sender);
  }

  private record StreamKey(String senderDiskId, String targetDiskId) {}

  private final MemberContext context;
  private final PeerVersionCheck versionCheck;
  private final Map<String, PeerLink> linksByDiskId = new ConcurrentHashMap<>();
  private final Map<StreamKey, RpcExchange<Empty>> inboundStreams = new ConcurrentHashMap<>();
  private volatile @Nullable Receiver receiver;

  public PeerTransport(MemberContext context) {
    this.context = context;
    versionCheck = new PeerVersionCheck(context);
  }

  /** Until this is called, every inbound message is dropped. */
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  /** Sends or queues a message without blocking. The bodies of {@code entries} are added to it. */
  public void send(Member target, Envelope.Builder envelope, List<StoredEntry> entries) {
    if (!context.lifecycle().isStopped()) {
      linksByDiskId
          .computeIfAbsent(target.getDiskId(), _ -> new PeerLink(context, target, versionCheck))
          .sendMessage(envelope, entries);
    }
  }

  /** Makes the next message to {@code diskId} use a new stream. */
  public void resetLink(String diskId) {
    PeerLink link = linksByDiskId.get(diskId);
    if (link != null) {
      link.requestReconnect();
    }
  }

  /**
   * Returns a number that changes with each message from {@code sender}, before it is processed.
   */
  public long getReceivedOffset(Member sender) {
    PeerLink link = linksByDiskId.get(sender.getDiskId());
    return link == null ? 0 : link.getReceivedOffset();
  }

  public boolean isConnected(Member member) {
    return inboundStreams.containsKey(new StreamKey(member.getDiskId(), context.getDiskId()));
  }

  /** Returns the term that {@code target} had at some time during this call. */
  public int fetchTerm(Member target, Duration timeout) throws RpcException {
    TermRequest request =
        TermRequest.newBuilder()
            .setGroupId(context.getGroupId())
            .setTargetDiskId(target.getDiskId())
            .build();

    return context.client().call(target.getAddress(), GET_TERM, request, timeout).getTerm();
  }

  /**
   * Answers from the store, which has a term before any message of that term is sent. Refuses until
   * the recovery barrier has been passed, since a rolled-back disk may have forgotten a later term.
   */
  public TermResponse reportTerm(TermRequest request) throws RpcException {
    context.lifecycle().checkRunning();
    if (findReceiver(request.getGroupId(), request.getTargetDiskId()) == null) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "node %s is recovering, or is not disk %s of group %s"
              .formatted(context.getNodeId(), request.getTargetDiskId(), request.getGroupId()));
    }
    return TermResponse.newBuilder().setTerm(context.store().getState().getTerm()).build();
  }

  public void serveStream(StreamHeader header, RpcExchange<Empty> exchange) throws IOException {
    Member sender = header.getSender();
    versionCheck.checkPeer(sender);
    exchange.setInactivityTimeout(RECEIVE_TIMEOUT);
    StreamKey key = new StreamKey(sender.getDiskId(), header.getTargetDiskId());
    inboundStreams.put(key, exchange);
    AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
    Uninterruptibles.joinUninterruptibly(
        context
            .lifecycle()
            .startThread(
                "raft-receive-" + sender.getNodeId(),
                () -> {
                  try {
                    readMessages(
                        header,
                        new EnvelopeReader(exchange.getRequestBody(), exchange::hasRequestInput));
                  } catch (IOException e) {
                    failure.set(e);
                  }
                }));
    Receiver current = findReceiver(header.getGroupId(), header.getTargetDiskId());
    if (inboundStreams.remove(key, exchange) && current != null) {
      current.handleDisconnect(sender);
    }
    IOException cause = failure.get();
    if (cause != null) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the Raft stream failed: " + cause.getMessage(), cause);
    }
    exchange.respond(Empty.getDefaultInstance());
  }

  @Override
  public void close() {
    linksByDiskId.values().forEach(PeerLink::close);
  }

  private void readMessages(StreamHeader header, EnvelopeReader reader) throws IOException {
    Semaphore windowBytes = new Semaphore(WINDOW_BYTES);
    for (Envelope envelope = reader.readEnvelope();
        envelope != null;
        envelope = reader.readEnvelope()) {
      context.lifecycle().checkRunning();
      if (envelope.getAppendRequest().getEntriesCount() > 0) {
        // Requests that queued in the Raft executor instead of the socket would each need a sync.
        acquireBytes(windowBytes, WINDOW_BYTES);
        windowBytes.release(WINDOW_BYTES);
        envelope = reader.mergeArrivedRequests(envelope);
      }
      deliverMessage(header, envelope, windowBytes);
    }
  }

  private void deliverMessage(StreamHeader header, Envelope envelope, Semaphore windowBytes)
      throws IOException {
    Receiver current = findReceiver(header.getGroupId(), header.getTargetDiskId());
    if (current == null) {
      return;
    }
    PeerLink link = linksByDiskId.get(header.getSender().getDiskId());
    if (link != null) {
      link.recordOffsets(envelope);
    }
    int length = envelope.getSerializedSize();
    int weightBytes = Math.max(length, MIN_MESSAGE_WEIGHT_BYTES);
    acquireBytes(windowBytes, weightBytes);
    MemoryBudget.PROCESS.addUsage(MemoryPool.LOG, length);
    current.receiveMessage(
        header.getSender(),
        envelope,
        () -> {
          MemoryBudget.PROCESS.addUsage(MemoryPool.LOG, -length);
          windowBytes.release(weightBytes);
        });
  }

  /** Returns null during recovery, for another group, and for this node's previous disk. */
  private @Nullable Receiver findReceiver(String groupId, String diskId) {
    Receiver current = receiver;
    MemberState state = context.store().getState();
    return groupId.equals(state.getGroupId()) && diskId.equals(state.getDiskId()) ? current : null;
  }

  private static void acquireBytes(Semaphore windowBytes, int byteCount) throws IOException {
    if (!Uninterruptibles.tryAcquireUninterruptibly(windowBytes, byteCount, RECEIVE_TIMEOUT)) {
      throw new IOException("the Raft executor does not accept messages");
    }
  }
}
