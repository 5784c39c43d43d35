package dev.mover.gateway.ssh;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.time.Deadline;
import java.io.Closeable;
import java.io.IOException;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.sshd.common.NamedFactory;
import org.apache.sshd.common.channel.Channel;
import org.apache.sshd.common.channel.ChannelFactory;
import org.apache.sshd.common.cipher.BuiltinCiphers;
import org.apache.sshd.common.compression.BuiltinCompressions;
import org.apache.sshd.common.global.KeepAliveHandler;
import org.apache.sshd.common.io.IoSession;
import org.apache.sshd.common.kex.BuiltinDHFactories;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.apache.sshd.common.mac.BuiltinMacs;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.common.session.SessionListener;
import org.apache.sshd.common.signature.BuiltinSignatures;
import org.apache.sshd.core.CoreModuleProperties;
import org.apache.sshd.server.ServerBuilder;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.auth.pubkey.UserAuthPublicKeyFactory;
import org.apache.sshd.server.session.ServerSessionImpl;
import org.apache.sshd.server.session.SessionFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An SSH server with public-key authentication and {@link CommandChannel}s, and nothing else. */
public final class SshListener implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SshListener.class);
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SHUTDOWN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int ACCEPT_QUEUE_SIZE = 4096;
  private static final int MAX_CHANNELS_PER_CONNECTION = 64;

  private final UnbindableServer server = createServer();

  /** Oldest first. */
  private final Queue<ClientConnection> unauthenticated = new ConcurrentLinkedQueue<>();

  private static final class UnbindableServer extends SshServer {
    void stopAccepting() {
      acceptor.unbind();
    }
  }

  private SshListener() {}

  public static SshListener start(
      HostAndPort address,
      KeyPair hostKey,
      UserKeys keys,
      CommandService commands,
      MemoryBudget budget)
      throws IOException {
    SshListener listener = new SshListener();
    SshServer server = listener.server;
    server.setHost(address.getHost());
    server.setPort(address.getPort());
    server.setKeyPairProvider(KeyPairProvider.wrap(hostKey));
    server.setPublickeyAuthenticator(
        (_, key, connection) -> ((ClientConnection) connection).acceptsKey(key));
    server.setChannelFactories(List.of(createChannelFactory(commands)));
    server.setSessionFactory(
        new SessionFactory(server) {
          @Override
          protected ServerSessionImpl doCreateSession(IoSession socket) throws Exception {
            ClientConnection connection = new ClientConnection(server, socket, keys, budget);
            listener.admitConnection(connection);
            return connection;
          }
        });
    try {
      server.start();
    } catch (IOException e) {
      try (listener) {
        throw new IOException("cannot listen on sshAddress " + address + ": " + e.getMessage(), e);
      }
    }
    return listener;
  }

  /** A client takes its first choice among the algorithms, so the slow ones are left out. */
  private static UnbindableServer createServer() {
    SshServer server =
        ServerBuilder.builder()
            .factory(UnbindableServer::new)
            .keyExchangeFactories(
                NamedFactory.setUpTransformedFactories(
                    /* ignoreUnsupported= */ false,
                    List.of(
                        BuiltinDHFactories.mlkem768x25519,
                        BuiltinDHFactories.curve25519,
                        BuiltinDHFactories.curve25519_libssh,
                        BuiltinDHFactories.ecdhp256),
                    ServerBuilder.DH2KEX))
            .cipherFactories(
                List.of(
                    BuiltinCiphers.aes128gcm,
                    BuiltinCiphers.aes256gcm,
                    BuiltinCiphers.aes128ctr,
                    BuiltinCiphers.aes256ctr))
            .macFactories(
                List.of(
                    BuiltinMacs.hmacsha256etm, BuiltinMacs.hmacsha512etm, BuiltinMacs.hmacsha256))
            .signatureFactories(
                List.of(
                    BuiltinSignatures.ed25519,
                    BuiltinSignatures.nistp256,
                    BuiltinSignatures.nistp384,
                    BuiltinSignatures.nistp521,
                    BuiltinSignatures.sk_ssh_ed25519,
                    BuiltinSignatures.sk_ecdsa_sha2_nistp256,
                    BuiltinSignatures.rsaSHA512,
                    BuiltinSignatures.rsaSHA256))
            .compressionFactories(List.of(BuiltinCompressions.none))
            .globalRequestHandlers(List.of(KeepAliveHandler.INSTANCE))
            .build();
    server.setUserAuthFactories(List.of(UserAuthPublicKeyFactory.INSTANCE));
    CoreModuleProperties.SERVER_IDENTIFICATION.set(server, "mover");
    CoreModuleProperties.TCP_NODELAY.set(server, true);
    CoreModuleProperties.SOCKET_BACKLOG.set(server, ACCEPT_QUEUE_SIZE);
    CoreModuleProperties.AUTH_TIMEOUT.set(server, AUTHENTICATION_TIMEOUT);
    CoreModuleProperties.NIO2_MIN_WRITE_TIMEOUT.set(server, ChannelOutput.WRITE_TIMEOUT);
    CoreModuleProperties.MAX_CONCURRENT_CHANNELS.set(server, MAX_CHANNELS_PER_CONNECTION);
    CoreModuleProperties.NIO_WORKERS.set(
        server, Runtime.getRuntime().availableProcessors() + UserKeys.MAX_LOOKUP_COUNT);
    return (UnbindableServer) server;
  }

  private static ChannelFactory createChannelFactory(CommandService commands) {
    return new ChannelFactory() {
      @Override
      public String getName() {
        return "session";
      }

      @Override
      public Channel createChannel(Session connection) {
        return new CommandChannel(commands, (ClientConnection) connection);
      }
    };
  }

  /** Anybody can connect, so a new client displaces the oldest that has not authenticated. */
  private void admitConnection(ClientConnection connection) {
    connection.addSessionListener(
        new SessionListener() {
          @Override
          public void sessionEvent(Session session, Event event) {
            if (event == Event.Authenticated) {
              unauthenticated.remove(connection);
            }
          }
        });
    while (!connection.tryReserveMemory()) {
      ClientConnection oldest = unauthenticated.poll();
      if (oldest == null || connection.isClosing()) {
        connection.close(/* immediately= */ true);
        return;
      }
      oldest.close(/* immediately= */ true);
      oldest.releaseMemory();
    }
    unauthenticated.add(connection);
    connection.addCloseFutureListener(
        _ -> {
          unauthenticated.remove(connection);
          connection.releaseMemory();
        });
  }

  public int getConnectionCount() {
    return server.getActiveSessions().size();
  }

  /**
   * Keeps serving for {@code delay}. Then stops accepting connections, and waits up to {@code
   * timeout} for the commands in progress, and for the first of each new connection.
   */
  public void finishCommands(Duration delay, Duration timeout) {
    Uninterruptibles.sleepUninterruptibly(delay);
    server.stopAccepting();
    Deadline deadline = Deadline.after(timeout);
    do {
      // The first pause lets the I/O threads register the last accepted connections.
      Uninterruptibles.sleepUninterruptibly(SHUTDOWN_POLL_INTERVAL);
      if (deadline.isExpired()) {
        LOGGER.warn("Aborting the SSH commands in progress after gateway.shutdownTimeout");
        return;
      }
    } while (server.getActiveSessions().stream()
        .anyMatch(session -> ((ClientConnection) session).isBusy()));
  }

  @Override
  public void close() throws IOException {
    server.stop(/* immediately= */ true);
  }
}
