package dev.mover.gateway.ssh;

import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.HttpError;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.security.PublicKey;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.sshd.common.SshConstants;
import org.apache.sshd.common.SshException;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.OpenSshCertificate;
import org.apache.sshd.common.io.IoSession;
import org.apache.sshd.common.io.IoWriteFuture;
import org.apache.sshd.common.util.Readable;
import org.apache.sshd.common.util.buffer.Buffer;
import org.apache.sshd.server.ServerFactoryManager;
import org.apache.sshd.server.auth.pubkey.UserAuthPublicKey;
import org.apache.sshd.server.session.ServerSessionImpl;
import org.jspecify.annotations.Nullable;

/**
 * One SSH connection and its memory. That comes from the share of all unauthenticated clients, and
 * after the authentication from the share of the key.
 */
final class ClientConnection extends ServerSessionImpl {
  static final String NO_MEMORY_REASON =
      "SSH connections fill the gateway's memory, or this key's share of it, please retry";

  private static final int CONNECTION_BYTES = 128 << 10;

  /** Enough for a key exchange, and for 20 offers of the largest RSA keys. */
  private static final int MAX_UNAUTHENTICATED_BYTES = 64 << 10;

  /** Longer than a client needs to authenticate and open its first channel. */
  private static final Duration FIRST_COMMAND_TIMEOUT = Duration.ofSeconds(5);

  /** Each channel has a few unsent packets. More are replies to a client that does not read. */
  private static final int MAX_UNSENT_PACKET_COUNT = 512;

  private final UserKeys keys;
  private final MemoryBudget budget;
  private final Deadline firstCommandDeadline = Deadline.after(FIRST_COMMAND_TIMEOUT);
  private final AtomicInteger channelCount = new AtomicInteger();
  private final AtomicInteger unsentPacketCount = new AtomicInteger();
  private final Object memoryLock = new Object();
  private volatile boolean hasOpenedChannel;
  private volatile String fingerprint = "";
  private @Nullable MemoryReservation memory;
  private long unauthenticatedBytes;

  ClientConnection(
      ServerFactoryManager server, IoSession socket, UserKeys keys, MemoryBudget budget)
      throws Exception {
    super(server, socket);
    this.keys = keys;
    this.budget = budget;
  }

  /** A gateway that does not know the keys yet says so, instead of denying a valid one. */
  boolean acceptsKey(PublicKey key) {
    try {
      return !(key instanceof OpenSshCertificate) && keys.acceptsKey(KeyUtils.getFingerPrint(key));
    } catch (HttpError e) {
      disconnectWithReason(
          SshConstants.SSH2_DISCONNECT_SERVICE_NOT_AVAILABLE, String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** Returns the key's current access, which may be revoked. */
  Optional<Claims> findClaims() {
    return keys.findClaims(fingerprint);
  }

  MemoryAccount getAccount() {
    return budget.getAccount(MemoryPool.SSH_CONNECTIONS, fingerprint);
  }

  /** Moves the connection's memory to {@link #getAccount}, or returns false. */
  boolean tryReserveMemory() {
    synchronized (memoryLock) {
      releaseMemory();
      memory = isClosing() ? null : getAccount().tryReserve(CONNECTION_BYTES);
      return memory != null;
    }
  }

  void releaseMemory() {
    synchronized (memoryLock) {
      if (memory != null) {
        memory.close();
      }
    }
  }

  void beginChannel() {
    channelCount.incrementAndGet();
    hasOpenedChannel = true;
  }

  void endChannel() {
    channelCount.decrementAndGet();
  }

  /** Returns whether a command is running, or is the reason for a new connection. */
  boolean isBusy() {
    return hasOpenedChannel ? channelCount.get() > 0 : !firstCommandDeadline.isExpired();
  }

  @Override
  public void messageReceived(Readable bytes) throws Exception {
    if (!isAuthenticated()) {
      unauthenticatedBytes += bytes.available();
      if (unauthenticatedBytes > MAX_UNAUTHENTICATED_BYTES) {
        close(/* immediately= */ true);
        return;
      }
    }
    super.messageReceived(bytes);
  }

  /** The library's queues, for the socket and for a key exchange, have no limit. */
  @Override
  public IoWriteFuture writePacket(Buffer packet) throws IOException {
    if (unsentPacketCount.get() >= MAX_UNSENT_PACKET_COUNT) {
      close(/* immediately= */ true);
      throw new SshException("the client has not read " + MAX_UNSENT_PACKET_COUNT + " packets");
    }
    IoWriteFuture write = super.writePacket(packet);
    unsentPacketCount.incrementAndGet();
    return write.addListener(_ -> unsentPacketCount.decrementAndGet());
  }

  /** The library lists a key only after it has verified the signature. */
  @Override
  public void setAuthenticated() throws IOException {
    fingerprint =
        KeyUtils.getFingerPrint(getAttribute(UserAuthPublicKey.AUTHENTICATED_KEYS).getLast());
    super.setAuthenticated();
  }

  /** The library calls {@link #setAuthenticated} between encrypting its reply and sending it. */
  @Override
  public IoWriteFuture signalAuthenticationSuccess(String username, String service, Buffer request)
      throws Exception {
    IoWriteFuture reply = super.signalAuthenticationSuccess(username, service, request);
    if (!tryReserveMemory()) {
      disconnectIfIdle();
    }
    return reply;
  }

  /** Follows a refusal for lack of memory. Clients show the reason only of a disconnection. */
  void disconnectIfIdle() {
    if (channelCount.get() == 0) {
      disconnectWithReason(SshConstants.SSH2_DISCONNECT_TOO_MANY_CONNECTIONS, NO_MEMORY_REASON);
    }
  }

  private void disconnectWithReason(int code, String reason) {
    try {
      disconnect(code, reason);
    } catch (IOException _) {
      close(/* immediately= */ true);
    }
  }
}
