package dev.mover.replication.transport;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.Envelope;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.StreamHeader;
import dev.mover.replication.proto.WireEntry;
import dev.mover.replication.store.StoredEntry;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound stream to one peer. The caller writes a message itself if the peer has read so much
 * of the stream that the write cannot block. Other messages go through a bounded queue to a thread
 * that exists while the link is in use.
 */
final class PeerLink implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
  private static final int MAX_QUEUED_MESSAGES = 1024;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(20);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(200);

  /** Unread bytes that fit the default send buffer of a new Linux connection. */
  private static final int MAX_NONBLOCKING_BYTES = 32 << 10;

  private static final int ENVELOPE_OVERHEAD_BYTES = 64;

  private record Outbound(Envelope envelope, List<StoredEntry> entries) {}

  private static final Outbound END_OF_STREAM =
      new Outbound(Envelope.getDefaultInstance(), List.of());

  private final MemberContext context;
  private final Member target;
  private final PeerVersionCheck versionCheck;
  private final BlockingQueue<Outbound> queue = new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGES);
  private final AtomicBoolean reconnectRequested = new AtomicBoolean();
  private @Nullable Thread thread;
  private volatile @Nullable RpcCall<Empty> call;

  /** The messages that are queued or being sent by the thread. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private long linkOffset;
  private volatile long acknowledgedLinkOffset;
  private volatile long receivedLinkOffset;
  private volatile long idleDeadlineNanos;
  private volatile boolean failureLogged;

  PeerLink(MemberContext context, Member target, PeerVersionCheck versionCheck) {
    this.versionCheck = versionCheck;
    this.context = context;
    this.target = target;
  }

  /** Drops the message if the queue is full. */
  synchronized void sendMessage(Envelope.Builder envelope, List<StoredEntry> entries) {
    idleDeadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
    linkOffset += ENVELOPE_OVERHEAD_BYTES;
    boolean cached = true;
    for (StoredEntry entry : entries) {
      linkOffset += entry.getSizeBytes();
      cached &= entry.isCached();
    }
    envelope
        .setLinkOffset(linkOffset)
        .setReceivedLinkOffset(receivedLinkOffset)
        .setHistoryNumber(context.store().getState().getHistoryNumber());
    // Negative while the peer still reports an offset of this node's previous process.
    long unreadBytes = linkOffset - acknowledgedLinkOffset;
    boolean nonblocking = cached && unreadBytes > 0 && unreadBytes <= MAX_NONBLOCKING_BYTES;
    RpcCall<Empty> current = pendingCount.get() == 0 && !reconnectRequested.get() ? call : null;
    if (nonblocking && current != null) {
      try {
        writeEnvelope(current, loadEntries(envelope, entries));
      } catch (IOException e) {
        handleFailure(e);
      }
    } else if (queue.offer(new Outbound(envelope.build(), entries))) {
      pendingCount.incrementAndGet();
      if (thread == null) {
        thread =
            context.lifecycle().startThread("raft-send-" + target.getNodeId(), this::sendQueued);
      }
    }
  }

  /** Takes the offsets from an envelope that the peer has sent. */
  void recordOffsets(Envelope envelope) {
    receivedLinkOffset = envelope.getLinkOffset();
    acknowledgedLinkOffset = envelope.getReceivedLinkOffset();
  }

  long getReceivedOffset() {
    return receivedLinkOffset;
  }

  void requestReconnect() {
    reconnectRequested.set(true);
  }

  /** Gives queued messages, such as the vote for a successor, a moment to be sent. */
  @Override
  public void close() {
    Thread sender;
    synchronized (this) {
      sender = thread;
    }
    if (sender != null && queue.offer(END_OF_STREAM)) {
      Uninterruptibles.joinUninterruptibly(sender, CLOSE_TIMEOUT);
    }
    discardQueued();
    disconnect();
  }

  private void sendQueued() throws IOException {
    do {
      for (Outbound message = pollMessage();
          !message.equals(END_OF_STREAM);
          message = pollMessage()) {
        connectAndSend(message);
        pendingCount.decrementAndGet();
      }
    } while (!releaseThreadIfIdle());
  }

  private synchronized boolean releaseThreadIfIdle() {
    if (queue.isEmpty()
        && (context.lifecycle().isStopped() || System.nanoTime() - idleDeadlineNanos >= 0)) {
      disconnect();
      thread = null;
    }
    return thread == null;
  }

  private Outbound pollMessage() throws IOException {
    try {
      return Objects.requireNonNullElse(
          queue.poll(idleDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS), END_OF_STREAM);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the sending thread was interrupted", e);
    }
  }

  private void connectAndSend(Outbound message) {
    Envelope envelope = loadEntries(message.envelope().toBuilder(), message.entries());
    try {
      writeEnvelope(connect(), envelope);
    } catch (IOException e) {
      handleFailure(e);
      discardQueued();
      Uninterruptibles.sleepUninterruptibly(RECONNECT_DELAY);
    }
  }

  private void writeEnvelope(RpcCall<Empty> stream, Envelope envelope) throws IOException {
    OutputStream output = stream.getRequestBody();
    envelope.writeDelimitedTo(output);
    output.flush();
    failureLogged = false;
  }

  private void handleFailure(IOException failure) {
    if (!failureLogged && !context.lifecycle().isStopped()) {
      LOG.warn(
          "{} cannot reach {}: {}", context.getNodeId(), target.getNodeId(), failure.getMessage());
    }
    failureLogged = true;
    disconnect();
  }

  private void discardQueued() {
    List<Outbound> messages = new ArrayList<>();
    queue.drainTo(messages);
    if (messages.remove(END_OF_STREAM)) {
      queue.add(END_OF_STREAM);
    }
    pendingCount.addAndGet(-messages.size());
  }

  /** Adds the entries' bodies. An entry that was compacted meanwhile shortens the request. */
  private Envelope loadEntries(Envelope.Builder envelope, List<StoredEntry> entries) {
    for (StoredEntry entry : entries) {
      try {
        envelope
            .getAppendRequestBuilder()
            .addEntries(
                WireEntry.newBuilder()
                    .setTerm(entry.getTerm())
                    .setMembershipChange(entry.isMembershipChange())
                    .setBody(entry.readBody()));
      } catch (IOException e) {
        if (entry.getIndex() > context.store().getBaseIndex()) {
          context.lifecycle().halt("cannot read the Raft log", e);
        }
        break;
      }
    }
    return envelope.build();
  }

  private RpcCall<Empty> connect() throws RpcException {
    if (reconnectRequested.getAndSet(false)) {
      disconnect();
    }
    RpcCall<Empty> current = call;
    if (current == null) {
      versionCheck.checkPeer(target);
      StreamHeader header =
          StreamHeader.newBuilder()
              .setGroupId(context.getGroupId())
              .setSender(context.getLocalMember())
              .setTargetDiskId(target.getDiskId())
              .build();
      current =
          context.client().open(target.getAddress(), PeerTransport.STREAM, header, WRITE_TIMEOUT);
      call = current;
    }
    return current;
  }

  private void disconnect() {
    RpcCall<Empty> current = call;
    call = null;
    if (current != null) {
      current.close();
    }
  }
}
